# A second loop stood for a period after a marker

**Found by** the tester of unchanged programs and the library.

**How it showed.** Under `cotime run`, a 100 ms loop beside a 1 ms one had a period of 200 ms. The report had no skipped tick.

**Cause.** It locked again from the run's offset and not from its own.

**Fix.** [One clock for the whole run](../one-clock-for-a-run.md). A loop that is still in phase gets the same tick.
At first the new code dropped a follower's delay while the clock was untrusted, which the tester's control caught.

**Test.** `test_a_slow_loop_beside_a_fast_one_keeps_its_tick_through_a_marker`, in tests/library/run/test_lost_trust.py.
