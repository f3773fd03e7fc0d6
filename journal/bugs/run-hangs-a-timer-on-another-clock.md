# `cotime run` hung a timer that was not on `CLOCK_MONOTONIC`

**Found by** the tester of `cotime run`, before its first release.

**Promise.** A periodic timerfd is put on the schedule, or is left alone and reported.

**How it showed.** A 1 kHz loop on `timerfd_create(CLOCK_REALTIME)` with a relative start got one tick. Its next `read` never returned, though the descriptor did not block.
So did a timer on `CLOCK_BOOTTIME` where that clock was ahead, as it is after a suspend. So did one on the calendar with an absolute start in 1970, which is a way to get whole periods.

**Cause.** No call tells a timer's clock, and the library took each for `CLOCK_MONOTONIC`. It set the next expiry as an absolute time of that clock.
On the calendar that was decades ago. The kernel counted decades of expiries, and the library waited for the last of them.

**Fix.** The next expiry is set as a relative time, which means the same on every clock. The library counts the periods that have passed since.
For an absolute start, it first sets a distant expiry and reads the time left. That shows how far the timer's clock is ahead.

These were weighed, and not built:

| option | why not |
|---|---|
| Note the clock in `timerfd_create` | A descriptor may be duplicated or inherited |
| Read the clock from `/proc/self/fdinfo` | A sandbox may have no `/proc` |
| Set absolute times on the timer's own clock | A step of the calendar would then move a timer that the program made relative |

**Tests.** In tests/library/run/test_timers.py, the four cases of timers on the calendar and on `CLOCK_BOOTTIME`. Each hung before the fix.
We had expected a relative timer on `CLOCK_BOOTTIME` to pass. No test suspends the guest while a timer runs.
