# A leap second that the kernel applies over 7.8 ms late can leave a gap in TAI

**Found by** the tester of the core. **Open.**

**Promise.** At a leap second UTC repeats or skips a second, and TAI runs on.

**How it shows.** The real daemon and agent ran on a preloaded stand-in for the kernel's clocks, with nothing made to fail. Linux applies a leap at a tick of its own, so the stand-in did that 8 to 10 ms after the instant, as a kernel with `HZ=100` may.
At 9 of 24 leaps, in each of two runs, the readings of about 23 ms translated to TAI and UTC with no bound, also when asked again later. The host logged `utc_daemon_stalled`. No translation was wrong, and a cycle on TAI stayed trusted.
With a delay of under 4 ms, none of 24 leaps left such a gap. This was not run on a real kernel.

**Cause.** `SystemClockModel` passes over each look that comes [between the instant and the kernel's tick](cancelled-leap-second-is-applied.md), for up to 10 ms. The daemon looks every 7.8 ms, so it can pass over two in a row.
The looks on either side are then 23.4 ms apart, and anything over 20 ms counts as unwatched.

**Not tried.** A look that is passed over still shows that TAI has not stepped, so it could count as watching. Or the daemon could look again as soon as the 10 ms have passed.

**Test.** `InsertedLeap.LeavesNoGapInTaiOnAKernelThatTicksEvery10Ms`, in tests/daemon/utc/calendar_test.cpp, is an expected failure in virtual time.
