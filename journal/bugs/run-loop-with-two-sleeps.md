# A loop with two sleeps in each period had no fixed phase

**Found by** the tester of unchanged programs and the library.

**How it showed.** Under `cotime run`, it fired at 0 or at 500 µs, by chance. With unequal steps it was never moved.

**Cause.** A loop was known only by equal steps, and a fraction had a grid of its own.

**Fix.** A pattern of up to eight steps is a loop, whose first sleep falls on the tick. Half of `--period` counts as two such sleeps.
We tried that for all fractions down to an eighth, but a plain loop then fired a burst. So the equal steps of a smaller fraction are all in phase, and none is singled out.

**Cost.** A loop with half of `--period` may fire twice at once as it locks, and after a move.

**Test.** `test_a_loop_with_several_sleeps_begins_its_period_on_the_tick`, in tests/library/run/test_sleeping_loops.py.
