# Two threads with one deadline fired a period apart

**Found by** the tester of unchanged programs and the library.

**How it showed.** Under `cotime run`, two axes with a common start were 1 ms apart in over half of their starts. The report had both on time.

**Cause.** The second thread chose its tick from two noisy offsets. A nanosecond short of a tick gave the one before.

**Fix.** [One clock for the whole run](../one-clock-for-a-run.md). Ticks follow from an exact figure in the ledger. That also covers a changed period and a second timer.

**Test.** `test_loops_that_sleep[same_deadlines]`, in tests/library/run/test_sleeping_loops.py.
