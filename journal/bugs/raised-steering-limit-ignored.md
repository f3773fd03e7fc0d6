# A steering limit that rose while the agent was down was ignored

**Found by** the tester of the core, on the programs of 0.4.0.

**How it showed.** The limit went from 0.01 to 2 ppm, and both programs were restarted. The bound grew by 0.88 µs a second where 4 are needed, and readings were SYNCED and 3,517 ns wrong.

**Cause.** A resumed proof was taken to have allowed for the first limit that it heard of.

**Fix.** The agent compares the host's limit with the one in its evidence, and starts afresh if they differ. A daemon that starts with a higher limit raises an alarm, for readers that have no agent.

**Test.** `Assumptions.ASteeringLimitThatRoseWhileNoAgentRanCounts`, in tests/servo/sync/assumptions_test.cpp.
