# A signal's handler that touched the timer hung its loop

**Found by** the tester of unchanged programs and the library.

**How it showed.** Under `cotime run`, a handler that called `timerfd_gettime` hung within about a hundred signals.

**Cause.** It waited for the mutex that its own thread held.

**Fix.** [The holder blocks signals](../replaced-calls.md#why-there-is-still-a-lock).

**Cost.** Four more system calls for each expiry, all before the wait for its tick.

**Test.** `test_timers[handler_within_a_read]`, in tests/library/run/test_timers.py.
