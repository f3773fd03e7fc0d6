# A server that chronyd combined with PTP pulled the host away, and the estimate did not show it

**Found by** the tester of outside software.

**How it showed.** Under timemaster, with all lengths twenty times the real ones, the host was 415 µs from its grandmaster and the estimate 28 µs.

**Cause.** The offset in chronyd's `tracking` is against the mean of its sources, and so is near zero.

**Fix.** For a reference clock, the offset is also at least that source's own last sample, plus what is left to slew. The same case then gave 425 µs for a true 418. A server's last sample is not used, since one delayed packet would pass for an offset, and its root distance covers the difference.

**Test.** `ChronydsOffset.IsFromTheSelectedReferenceClockAlone` in tests/daemon/utc/chronyd_dialogue_test.cpp.
