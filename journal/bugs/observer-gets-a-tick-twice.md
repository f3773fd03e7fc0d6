# After a pause, an observer's cycle gave a tick twice

**Found by** the tester of applications.

**How it showed.** In 25 marked pauses, an observer's cycle of 60 Hz gave 17 deadlines twice. The first was UNTRUSTED, and the second was often trusted.

**Cause.** [An earlier fix](observers-cycle-forgets-its-ticks.md) kept one number for both the last tick and the count of those that had been told of. The first tick of a private epoch tells of none, so that number fell behind by the pause.

**Fix.** The two are kept apart. The last tick is the one that was really given, and the ticks of the pause are told at the return to the guest's epoch.

**Test.** `ObserversCycle.GivesNoTickTwiceAfterAPause`, and the tests of `Place`.
