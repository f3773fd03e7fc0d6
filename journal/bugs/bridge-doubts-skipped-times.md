# After a step ahead and its correction, a bridge gives no bound for the length of the step

**Found by** the tester of the clients. **Open.**

**How it showed.** The guest's clock was set an hour ahead, and back 0.3 s later. No kernel timestamp had a bound for the next hour, though the clock had never shown those times. No bound was false.

**Cause.** At a step, the bridge doubted every time from the boot to the present, both by the clock's settings. That takes in whatever a step ahead has skipped. It is what [the fix for a step back](bridge-is-blind-after-a-step-back.md) left.

**Tried and undone.** In 449e9d3e each step added only the stretch that the clock had run through since the step before. That cured the case.
The tester of the fixes then saw that [one step looks like two](bridge-cannot-see-between-steps.md). A stamp from between two steps ahead lies in the stretch that seems skipped, and got a false bound once a step back had brought its time again.
No bound is better than a false one. A program that holds no stamp from before the step can open a new bridge.

**Why no fix is sound.** One step of 45 ms, and two of 25 and 20 ms between the same two calls, give the bridge the same pairs and the same notice. Only in the second did the clock show a time in the middle, which a stamp may carry.
After the step back, that stamp and a fresh one are the same number. So a bridge that gives the fresh one a bound in the first history gives a false one in the second.

**Tests.** `Bridged.TimesThatAStepSkippedHaveABoundAfterItIsUndone` is expected to fail. `Bridged.ATimeFromBetweenTwoStepsAheadHasNoBoundWhenItComesAgain` fails with the attempt.
