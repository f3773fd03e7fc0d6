# While the agent was down, only the first marker changed `disruptions`

**Found by** the tester of recorded histories.

**How it showed.** After three marked jumps it read 1, 1 and 1. An observer could also take a private epoch with no change of the count, at a marker after an alarm.

**Cause.** A handle added one for all that the agent had yet to see. A test even asked for that.

**Fix.** A handle remembers the last markers that it saw, and the first thread to meet others raises the count. The first fix missed a marker that the agent counted together with the one before, as the tester of the fixes showed. So the first read after the agent's is now a careful one too. The quick read is unchanged.

**Test.** `Disrupted.EachMarkerThatAHandleMeetsCountsOnceThoughTheAgentCountsThemAsOne`.
