# A marker during an agent's outage made the whole dropout a planned one

**Found by** the tester of the operator's tools, on the programs of 0.4.0.

**How it showed.** An agent was dead until its guest had left SYNCED, and the guest was then marked. The next agent logged one dropout, with the cause `marker`.

**Cause.** A new agent took any marker that it found as the cause, and started its 3 s afresh.

**Fix.** A marker that a new agent finds may be as old as the last round, and explains no more than it would have then. If the margin ran out since, or over 3 s have passed, the cause is `agent_down`.

**Test.** `StatisticsTest.AMarkerDoesNotExcuseTheTimeWithoutAnAgent` and `AnAgentThatDiesInTheRecoveryEndsAMarkersExcuse`.
