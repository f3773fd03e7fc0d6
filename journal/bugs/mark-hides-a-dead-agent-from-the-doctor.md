# A mark turns a dead agent into a warning

**Found by** the tester of the operator's tools.

**How it showed.** The host's doctor exited 1 for an agent that was killed. After a mark of all guests 3 s later it exited 0, for good.

**Cause.** Any mark since the last report was taken to explain the silence.

**Fix.** It does so only if the agent's round was not yet overdue at the mark's date. So no mark improves a verdict.
A guest that is paused long before it is marked stays broken until it resumes, as it was before the mark. From the host, the two cannot be told apart.

**Where else.** The alerts [have a time limit](marker-silences-a-dead-agent.md) for this.

**Test.** `test_a_mark_excuses_no_agent_that_was_silent_before`, in tests/tools/cli/test_doctor_hidden.py.
