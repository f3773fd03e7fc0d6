# Under `cotime run`, a slow timer stopped the fast one as it locked

**Found by** the tester of `cotime run`, before its first release.

**Promise.** A timer's descriptor is readable about 300 µs before its tick, so a read waits no longer.

**How it showed.** One thread polled a 1 ms timer and a 100 ms timer. In two runs, the fast loop stood still for 80 and 99 ms soon after its start.

**Cause.** A thread's second timer cannot step the clock, so it takes the tick after its deadline. That may be a whole period later.
The kernel's timer had not yet been aimed at it, so the read came at the deadline and waited for all of the difference. Any later locking could do the same.

**Fix.** That one expiry is given out at the program's own deadline, and is reported as off the schedule.
A read that fails with `EAGAIN` would keep every expiry in phase, but many programs take that for an error after `poll`.

**Test.** `test_a_slow_timer_does_not_hold_up_the_thread_until_its_first_tick`, in tests/library/run/test_timers.py.
