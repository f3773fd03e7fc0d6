# Under `cotime run`, a slow timerfd could be ready with nothing to read

**Found by** the developer who rebuilt `cotime run`, as a remainder of that work.

**How it showed.** `poll` said that it was readable, and `read` gave `EAGAIN`. With the other sign of drift, the tick was late.

**Cause.** The kernel's timer was set a period before, by the drift of that moment.

**Fix.** The calls of the `poll`, `select` and `epoll` families wake the timer's own thread after three quarters of the way, and set it again, until under 2 ms are left. Signals are blocked between those stages, so none fails to end the wait.
Lending the descriptor to the command would have needed a lock between processes, and a helper thread would break `unshare` and `setns`.
The cost is two more wake-ups in a period of 10 ms, and five in one of a second. A wait that [bypasses the C library](run-direct-deadlines-are-not-moved.md) has no stages.

**Test.** `test_a_polled_timer_is_ready_only_when_due_though_the_kernels_clock_gains_on_the_way`.
