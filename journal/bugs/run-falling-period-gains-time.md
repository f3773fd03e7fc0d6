# Under `cotime run`, a loop whose period kept falling gained time

**Found by** the tester of the rebuilt `cotime run`.

**How it showed.** A stepper's ramp took 2.42 s in place of 2.66.

**Cause.** Any loop that was faster than the last began with a fresh budget of steps.

**Fix.** No debt is forgiven. A fast loop still needs its step after a slow one has spent the budget, so each power of two among the periods has one step in any case. Those add up to under three of the longest period.

**Test.** `test_loops_that_sleep[speeds_up]`. The drawn programs are now held to this budget, and not to a period for each start.
