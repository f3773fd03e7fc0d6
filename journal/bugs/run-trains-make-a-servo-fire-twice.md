# Under `cotime run`, short fast loops made a steady one fire twice

**Found by** the second tester of the clients. [One clock](../one-clock-for-a-run.md) had caused it.

**How it showed.** Beside trains of 1 ms pulses, a 4 ms servo fired twice on one tick every 9 s.

**Cause.** Each train outranked the servo and stepped the clock. The servo's delay grew by each step, until it wrapped to the tick that had just fired.

**Fix.** While another loop runs, only the first loop of each size steps the clock, and never by so much that a follower's delay would wrap. Followers note their slack in the ledger for that. Room is likewise made once for each size, and no longer once for each start.
We weighed letting the delay grow past a period instead. A thread that starts later with the same deadlines would then fire a period apart from the first.
A loop with `--period` is exempt from both limits on how often. Without that, a busy servo that was restarted beside chores left the schedule, as the next tester found.
Nor does a follower hold up a step in its first second. Otherwise the fastest of three loops that start together was now and then left late, which a test showed once.
The cost: any other loop that begins again beside others finds itself late by under a period.

**Test.** `OnlyTheFirstTrainOfAFasterLoopStepsTheClockBesideAServo` and `ANewLoopTakesNoStepThatWouldGiveAFollowerATickTwice`, in tests/library/run/clock_steps_test.cpp. The drawn programs check that no loop over a second old has a tick twice, except beside loops that skip, which [may make room](run-second-loop-finds-itself-late.md).
