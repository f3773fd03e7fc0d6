# Going back to 0.6.0 left some seconds unwatched

**Found by** the tester of the operator's tools.

**Cause.** The record ended with its last look, which 0.6.0 takes for damage. So that release had nothing to go on from.

**Fix.** On disk, the look now comes before the last stretch.

**Test.** `RecordOnDisk.EndsWithAStretchThatTheLastReleaseKnows`.
