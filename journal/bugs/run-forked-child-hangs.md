# A child that was forked beside a timer's loop hung

**Found by** the tester of unchanged programs and the library.

**How it showed.** Under `cotime run`, 5 of 801 children never came back from `timerfd_settime`.

**Cause.** They inherited the timer's mutex, held by a thread that they did not have.

**Fix.** [The lock's page is wiped at a fork](../replaced-calls.md#why-there-is-still-a-lock).

**Test.** `test_timers[forked_within_a_read]`, in tests/library/run/test_timers.py. It forks while the lock is held.
