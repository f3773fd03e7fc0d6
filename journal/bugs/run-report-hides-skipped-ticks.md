# The report left out most of the ticks that a loop had skipped

**Found by** the tester of unchanged programs and the library.

**How it showed.** A loop under `cotime run` lost about 1,600 ticks, and 16 were reported late.

**Cause.** The count began anew with each new phase. And eight doubled steps passed for a slower loop.

**Fix.** The count goes by the time since the loop last fired. A loop has slowed down only if it skips deadlines that are still ahead. A timer that is set again adds its unread expiries.

**Cost.** A thread that rests on purpose, and then takes up the same period, has those ticks counted as late.

**Test.** `test_the_report_has_the_ticks_that_a_loop_has_lost`, in tests/library/run/test_sleeping_loops.py.
