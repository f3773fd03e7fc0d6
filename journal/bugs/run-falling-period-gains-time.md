# Under `cotime run`, a loop whose period kept falling gained time

**Found by** the tester of the rebuilt `cotime run`.

**How it showed.** A stepper's ramp took 2.42 s in place of 2.66.

**Cause.** Any loop that was faster than the last began with a fresh budget of steps.

**Fix.** No debt is forgiven. A fast loop still needs its step after a slow one has spent the budget, so each power of two among the periods has one step in any case. Those add up to under three of the longest period.

**The limit.** The test first allowed 62 ms, which is two of its longest periods and some drift. The first step then counted against the budget. That left a fast loop no step when it began again after a slow one had started, so the first step of each size became free.
The guide promises that first step and two periods more. In this ramp those are 29, 28 and 27 ms, and the test now asks for exactly their sum, where it had come to allow 91 ms.

**Test.** `ALoopThatKeepsSpeedingUpGetsItsFirstStepAndTwoPeriodsMore`, in tests/library/run/clock_steps_test.cpp. The drawn programs are now held to this budget, and not to a period for each start.
