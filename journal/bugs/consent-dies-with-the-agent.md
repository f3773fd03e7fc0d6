# Consent that is given in the guest is lost with the agent

**Found by** the second tester of the core, on the real programs.

**Promise.** If `cotime new-epoch` exits 3, "the consent stands, and takes effect when they do" answer (docs/cli.md).

**How it showed.** A guest was 100 s ahead and marked, and the daemon was down. In the guest, the command exited 3 with "the new epoch starts when it does".
The agent was restarted, and then the daemon. The guest stayed in HOLDOVER. Without the agent's restart it was SYNCED at once, and so it was if the consent had been given on the host.
The command also exits 3 if no agent runs, and that consent is noted nowhere.

**Cause.** `start_new_epoch` sets only flags in the agent's memory. The host's command writes `consented_timescale` into the region.

**Suggested fix.** Keep a waiting consent with `sync::Memory` in the page, before the command is answered. With no agent, say that no consent was given.

**Test.** `test_consent_that_is_given_in_an_outage_takes_effect_after_it` in tests/clock/test_faults_together.py.

Open.
