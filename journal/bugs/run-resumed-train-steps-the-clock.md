# Under `cotime run`, a fast loop that paused took the step that it had been refused

**Found by** CI, where `trains_beside_a_servo` failed by chance. [The limit on steps](run-trains-make-a-servo-fire-twice.md) had this gap.

**How it showed.** Trains of 1 ms pulses beside a servo stepped the clock twice, where only the first may.

**Cause.** A leader that pauses loses the lead to a slower loop, and may step the clock back into its phase when it returns. That right went to any loop that had taken the lead as it locked, also with its step refused.
In the test, a train's deadlines happened to continue the last one's to the nanosecond, so it counted as a return.

**Fix.** Only a loop that was on its ticks as it locked has that right. The other ways to a step are a new lock and making room, which have limits of their own.

**Test.** `ATrainThatWasRefusedItsStepTakesNoneAsItResumes`, in tests/library/run/clock_steps_test.cpp, continues the deadlines on purpose.
