# A restart with other settings passes for a dead agent

**Found by** the tester of the clients and connectors.

**Promise.** Each dropout has its true cause. `agent_down` means that the bound passed 1 µs while no agent ran.

**How it showed.** An agent with 16 s of margin was restarted at once with a wider `envelope_step_ppm`, as the runbook advises for `CotimeGuestSettingFailed`. The log said "agent_down: no agent ran until the bound had passed 1 us".
That label pages, and the runbook then has the operator look for why the agent ended. Other floors do the same. A restart with the same settings gave no dropout.

**Cause.** The new agent [withdraws the bound](wider-envelope-ignored.md) in its first round. `Statistics::cause_of_dropout` calls any dropout in a first round `agent_down`.

**Fix.** The cause is rightly the change of agents, but its description was false. The text of `agent_down`, the manual and the runbook now name this case too. It still pages, since applications did leave SYNCED.

**The option that lost** was a cause of its own. That takes one of the report's last three spare words, and a host of 0.4.0 would show it as `unseen`.

**Test.** `test_a_restart_with_another_envelope_is_named_among_the_causes`, in tests/monitor/test_counts_and_panels.py.
