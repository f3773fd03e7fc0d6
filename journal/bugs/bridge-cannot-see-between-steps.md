# A kernel timestamp from between two steps can get a false bound

**Found by** the design of the bridge.

**How it shows.** The guest's clock is set 5 ms ahead and back again between two calls. A timestamp from between the two is converted over 5 ms later. It is then SYNCED, and 5 ms wrong. In its own batch it would have had no bound.

**Cause.** The kernel says that its clock was set, but not how often or how far. By the time of the call, the clock has truly shown that time a second time.

**Why no fix is possible.** The bridge gets the same pairs, the same notice and the same number whether the stamp is from the first pass or the second. Nor can it tell one step from two that partly cancel, and the first may be of any size. So the only true answer would be no bound ever again after any step, and chronyd steps after every pause.
A thread that waits for the kernel's notice would see most such steps, but not two that come before it has run. Convert each batch as it comes.

**Test.** `Bridged.AStampFromBetweenAStepAheadAndItsUndoingDoesNotPassForALaterOne` in tests/library/api/bridge_test.cpp, expected to fail.
