# Timers that a pool of threads served fired off their ticks

**Found by** the tester of unchanged programs and the library.

**How it showed.** Under `cotime run`, up to 37% of a 40 ms timer's expiries were over 5 ms off.

**Cause.** Whether a timer took the tick before or after its deadline depended on the thread that read it.

**Fix.** [One clock for the whole run](../one-clock-for-a-run.md). No thread has a part in the choice.

**Test.** `test_timers[read_by_many_threads]`, in tests/library/run/test_timers.py.
