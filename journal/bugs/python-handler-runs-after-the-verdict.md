# Python ran a signal's handler between ON_TIME and the caller

**Found by** the fifth tester of the clients. Release 0.4.0 has it too.

**How it showed.** A loop at 1 kHz had a tolerance of 0.1 ms, and a handler that took 2 ms. Of 600 signals, 34 to 114 left the wait ON_TIME, though it returned 2.1 ms late. With no signals none did.

**Cause.** A signal ends only a sleep. One that comes in the last spin, or while the thread waits for the interpreter, is just noted. In C its handler runs at once, and the next reading shows the delay.
Python runs it at the next bytecode, which came after the verdict.

**Fix.** Both waits run the handlers that are due before the reading that decides. None of 2,400 signals then left a wait ON_TIME and late, on Python 3.11 and 3.13.
If a handler raises, the caller never gets its tick, so the cycle gives that back, and a backup goes on.

Returning INTERRUPTED instead would lose a tick to a handler of a few microseconds. And Python does not say whether it ran one.

**Cost.** One call of `PyErr_CheckSignals` after the deadline.

**Tests.** `test_a_signal_that_is_too_late_to_end_the_wait_is_handled_before_the_verdict` and `test_a_handler_that_raises_leaves_no_tick_held`, in tests/library/api/test_verdicts.py.
