# A forked child's signal ends its parent's wait in Python

**Found by** the tester of the clients. It came with the fix of [python-wait-misses-a-signal](python-wait-misses-a-signal.md), so 0.4.0 does not have it.

**The promise.** A wait gives `INTERRUPTED` only for a signal that its program handled (docs/reference/python.md).

**How it showed.** While the main thread waited, another thread started a `multiprocessing` child, which handled a `SIGALRM` of its own. The parent's wait ended 745 ms early with `INTERRUPTED`.
With no signal in the child, or with 0.4.0, it was `ON_TIME`.

**Cause.** The child inherits the pipe of `SignalRelay` as its wake-up descriptor. The thread that would put the program's own back does not exist there.

**Fix.** In a forked child, put the replaced descriptor back and drop the pipe, through `os.register_at_fork`.

**Test.** `test_a_childs_signal_does_not_end_the_wait`, in tests/library/python/test_signals.py.
