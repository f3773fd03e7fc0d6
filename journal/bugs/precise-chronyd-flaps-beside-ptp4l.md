# Beside ptp4l, a precise chronyd made `synchronized` and `smp_synch` flap

**Found by** the tester of outside software.

**How it showed.** chronyd stated under 1 µs, which the kernel keeps as 0, and polled the card every 16 s. The host was GLOBAL only half of the time.

**Cause.** chronyd was not asked, so its 0 passed for phc2sys's, which runs out after 8 s.

**Fix.** In [the chain](../source-chain.md), a chronyd that follows a reference clock keeps the kernel's word alive.

**Test.** `SourceModel.NoSingleFaultOfCotimesChangesTheAnswer` in tests/daemon/utc/source_model_test.cpp requires GLOBAL throughout in that set-up.
