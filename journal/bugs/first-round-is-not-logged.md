# What a new agent found in its first round was missing from the guest's log

**Found by** the tester of the operator's tools, on the programs of 0.4.0.

**How it showed.** After an unmarked freeze with no agent, the host's log had `found_wrong` and `unmarked_pause`, and the guest's had neither.

**Cause.** The first report was compared with itself.

**Fix.** It is compared with the report that the agent inherited. `agent_started` now gives the status that the last agent left, and a dropout in between follows as an event of its own.

**Test.** `StatusChangesTest.ANewAgentLogsWhatItsFirstRoundFinds`.
