# A consent that was said to stand was lost with the agent

**Found by** the tester of the core, on the programs after 0.4.0.

**How it showed.** With the daemon down, `cotime new-epoch` in a guest exited 3, which means that the consent stands. The agent was restarted, the daemon came back, and the guest went on waiting. With no agent at all, the command exited 3 as well.

**Cause.** The consent was only in the agent's own memory. And every failure to reach the agent had the same exit code as a silent daemon.

**Fix.** The agent keeps the consent on the page with what else it leaves its successor, and answers only once it has. If the agent cannot be reached, the command says that no consent stands, and exits 2.

**Tests.** `KeptConsents.OneOutlastsARestartAndTheLossOfEitherFile` in tests/agent/consent_keeper_test.cpp, `test_consent_that_is_given_in_an_outage_takes_effect_after_it` in tests/clock/page/test_faults_together.py, and `test_new_epoch_without_an_agent_does_not_claim_that_consent_stands` in tests/tools/cli/test_status.py.
