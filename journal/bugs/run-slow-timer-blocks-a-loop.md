# Each read of a slow timer stopped a fast loop

**Found by** the tester of unchanged programs and the library.

**How it showed.** Under `cotime run`, a non-blocking read of a 20 s timer took 8 ms or more.

**Cause.** The timer rang early by a 2,000th of its period, for drift, and the read waited that out.

**Fix.** [The kernel's timer is only a bell](../replaced-calls.md). It allows for the measured drift. A bell that is early all the same gives `EAGAIN`.
To give that at every expiry would be simpler, but many programs take it for an error after `poll`.

**Test.** `test_timers[slow]`, in tests/library/run/test_timers.py.
