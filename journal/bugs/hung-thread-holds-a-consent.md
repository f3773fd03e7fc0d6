# A consent that was given to a hung timing thread is lost at a restart

**Found by** the tester of the fixes to consent, as a lead from reading the code.

**How it showed.** A guest waited for consent, and its timing thread alone was stopped. `cotime new-epoch` exited 3, which means that the consent stands. But it was only a flag in the agent's memory, and the watchdog ends such an agent.

**Cause.** [The earlier fix](refused-consent-takes-effect.md) made sure that the consent was kept in only one of the command's three branches.

**Fix.** Every consent goes through `ConsentSlot::give`, which returns once the timing thread has written it down. Otherwise it takes the consent back, and the command exits 2.

**Test.** `test_a_hung_timing_thread_takes_no_consent_that_a_restart_would_lose`, in tests/clock/page/test_faults_together.py.
