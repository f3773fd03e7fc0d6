# A change of the reference while no agent runs can falsify a dropout's length

**Found by** the tester of stored data.

**How it shows.** With the agent dead, the ceiling was deleted and the host began a new timescale. A dropout of 9.9 s was logged as its last 0.07 s.
By the code, the record does not go on across timescales, so the rest is unknown and never good. A step of the reference also stays in the length if the agent is restarted within that dropout.

**Cause.** UTC is all that ties the two sides, and only the living agent knows the old side's offset to it. The report has no spare word for that.
The counter would do if it had not jumped, but a move to another host is the usual reason for a new timescale.

**Fix.** The agent leaves that offset in the region, with the start of any alarm's dropout. The next one takes it only if it belongs to the report that it inherits, so an agent of 0.6.0 in between does no harm.
A round with a disruption no longer takes a new offset, which could have replaced the old one just before it was needed.

**Tests.** `StatisticsTest.ADropoutWithALostPageAndANewTimescaleKeepsItsStart`, and the one after it.
