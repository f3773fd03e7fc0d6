# `smp_synch` stayed GLOBAL beside a chronyd that had died, or that followed something else

**Found by** the tester of outside software.

**How it showed.** ptp4l kept a network card, and chronyd copied that to the system clock. 35 s after chronyd was killed, the host was 703 µs off, with an estimate of 1 µs and GLOBAL. By reading, that would have lasted 2.3 hours. A chronyd that followed a server 3 ms away gave GLOBAL too.

**Cause.** Once ptp4l's socket existed, only ptp4l was asked. The last link was guessed from the kernel's `esterror`, which does not grow when its writer dies, and which for chronyd leaves out the root distance.

**Fix.** The daemon asks chronyd first, and ptp4l only counts if the system clock can be seen to follow it. That is [the chain](../source-chain.md). With ntpd or systemd-timesyncd beside ptp4l there is no estimate any more.

**Cost.** ntpd on a reference clock that ptp4l feeds loses GLOBAL, since it cannot be asked. So does a card with an unusual `refid`.

**Test.** `SourceModel.GlobalOrHealthyMeansThatTheTrueErrorFittedWithinTheLast10s` and `SourceModel.AChronydOnAServerNamesNoGrandmasterAndOwnsUpToItsRootDistance` in tests/daemon/utc/source_model_test.cpp, and `test_a_chronyd_that_copies_the_card_is_a_link_of_the_chain` with the real chronyd.
