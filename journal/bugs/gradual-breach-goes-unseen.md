# A breach of the steering limit went unseen for 16 s

**Found by** [the trial on separate machines](../cell-on-separate-machines.md).

**How it showed.** chronyd changed the rate by up to 17 ppm against a limit of 10, and TAI stayed SYNCED. A change of 14 ppm in an emulated VM was never seen.

**Cause.** The proof must allow for a sudden change of the whole limit and for a steady drift, since samples cannot tell the two apart. A gradual breach fits their sum.

**Fix.** At each tick, the daemon reads `tick` and `freq` from the kernel, and compares that rate with those of the last 10 s. A difference beyond the limit is a breach. The figures leave out the kernel's own loop, which ntpd uses, so the proof stays.

**Cost.** A host that broke its limit unseen now loses TAI for 10 s or more.

**Test.** `StatedRates.ShowAGradualBreachAtTheFirstLookAfterIt` and `SteadyClock.LosesItsLimitFor10sByTheKernelsWordAlone` in tests/daemon/utc/first_steps_test.cpp.
