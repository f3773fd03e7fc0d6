# Under `cotime run`, a slow timerfd can be ready with nothing to read

**Found by** the developer who rebuilt `cotime run`, as a remainder of that work.

**How it shows.** `poll` says that it is readable, and `read` gives `EAGAIN`. The expiry follows at its time. With the other sign of drift, the tick is late.

**Cause.** The kernel's timer was set a period before, by the drift of that moment. The guest's clock has since gained over 300 µs more than foreseen.

**Open.** The read could only [hold up its loop](run-slow-timer-blocks-a-loop.md) or give the expiry early instead. The command could set the timer again meanwhile if it were lent the descriptor, which we have not tried.

**Test.** `test_other_waits_keep_their_contract[poll]`, in tests/run/test_open_bugs.py, is expected to fail.
