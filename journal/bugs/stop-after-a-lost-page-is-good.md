# A stop just after a lost page left that loss uncounted

**Found by** the tester of stored data.

**How it showed.** The agent replaced a deleted page, and was stopped before its next round. A slow reader's HOLDOVER reading, up to 1.5 s later, was called good in 6 of 6 guests.

**Cause.** The handover was a flag in the agent's memory. And the record asked about old pages only after a dropout.

**Fix.** The next agent takes a page whose epoch is not its inherited report's for a handover. The record asks at each new epoch too, which also covers an agent of 0.6.0.

Two more places counted what the agent meant, and not what the page held. A model that the page did not take could end a dropout a round early.
And an agent that died between publishing SYNCED and reporting it left its dropout open behind the next. Both were found by reading.

**Tests.** `RecordTest.ANewEpochMayHaveLeftHandlesBehindThoughNoDropoutSaysSo`, `StatisticsTest.TheNextAgent*` and `StatisticsTest.AModelThatThePageDidNotTakeEndsNoDropout`.
