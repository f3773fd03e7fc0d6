# The program's clock went back in a new thread, and across `exec`

**Found by** the tester of unchanged programs and the library.

**How it showed.** Under `cotime run`, a thread read up to 40 ms below its creator, though only one loop ran at a time.

**Cause.** A loop that had ended kept the lead for a second. The next one held its step in its own thread.

**Fix.** [One clock for the whole run](../one-clock-for-a-run.md). A leader that is overdue by more than the newcomer's step has ended.

**Test.** `test_loops_that_sleep[stages]`, in tests/library/run/test_sleeping_loops.py.
