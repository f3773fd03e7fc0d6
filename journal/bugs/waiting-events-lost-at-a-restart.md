# Events that waited for a full disk vanished when the agent was restarted

**Found by** the tester of the operator's tools, on the programs of 0.4.0.

**How it showed.** No later event said that any were lost.

**Cause.** The count of lost events was in the memory of the agent that lost them.

**Fix.** Each event has a tally of the starts and ends of dropouts, and of the wrong stretches, since the boot. Those counts outlast the agent, so the command finds any gap as it reads.

**Test.** `test_the_next_agent_tells_of_events_that_the_disk_never_took`.
