# Processes that shared a timer counted its expiries twice

**Found by** the tester of the rebuilt `cotime run`.

**How it showed.** Two forked workers got about 400 expiries where there were 200. A setting through a duplicate, or by the other process, looked like a backlog.

**Cause.** Each process counted by its own record of the timer.

**Fix.** A read compares the phase of the kernel's timer with the bell that it set. If they differ, it takes up the kernel's setting. After a fork it also leaves out the rings that the kernel has given to another.
Shared state would be exact, but needs a lock that survives its holder's death. As it is, the tester's workers got 202 for 200.

**Test.** `test_timers[read_by_two_processes]`, in tests/library/run/test_timers.py. `put_off_through_a_duplicate` has the other case.
