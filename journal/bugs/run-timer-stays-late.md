# Under `cotime run`, one late tick left a timerfd loop late for good

**Found by** the second tester of the clients. The fix for [tight timers](run-fast-thread-starves-others.md) had caused it.

**How it showed.** With 150 to 450 µs to spare, 0.6 to 9% of the ticks were on time.

**Cause.** The spare time was taken as the last tick's wait plus the sleep since. After a late tick the first is 0, and an early bell cuts the second short. So the loop seemed too tight to spin, was late again, and so on.

**Fix.** It is now the sleep plus this tick's wait.
The tester foresaw what that would uncover: a loop that reads until `EAGAIN` would never get it, if its work ends after the next bell. So a thread that polls, but has neither polled nor slept since its last read, gets one `EAGAIN` before the tick, and the bell rings again.
Without the look at its sleep, a worker that had once called `poll` got `EAGAIN` at half of its reads.

**Test.** `test_timers[overruns_once]` and `[drained]`.
