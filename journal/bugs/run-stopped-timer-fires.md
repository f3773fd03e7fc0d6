# A timer that had been stopped still fired

**Found by** the tester of unchanged programs and the library.

**How it showed.** Under `cotime run`, 21 of 300 stops were followed by an expiry that was due only afterwards.

**Cause.** The read had taken the kernel's early expiry, and gave it out whatever came next.

**Fix.** [The kernel's timer is only a bell](../replaced-calls.md). An expiry is dropped if the timer is set before its tick.

**Test.** `test_timers[stopped_within_a_read]`, in tests/library/run/test_timers.py. `handler_within_a_read` stops it in the last wait.
