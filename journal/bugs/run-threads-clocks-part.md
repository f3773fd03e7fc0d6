# Two threads' clocks parted without limit

**Found by** the tester of unchanged programs and the library.

**How it showed.** Under `cotime run`, a watchdog saw a servo's fresh stamp as a second old. The clock later stood for as long, and a child read below its parent.

**Cause.** A follower kept its own offset while the leader stepped at each overrun. It then took the lead with that old offset.

**Fix.** [One clock for the whole run](../one-clock-for-a-run.md). The floor is in the ledger, so children share it.

**Test.** `test_loops_that_sleep[begins_again]`, in tests/library/run/test_sleeping_loops.py.
