# An alert outlasted the cure that the runbook gave for it

**Found by** the tester of the operator's tools.

**How it showed.** A guest's shared oscillator was refuted, and `CotimeGuestSettingFailed` fired. The operator set `oscillator = "own"`, as the runbook and the doctor say, and restarted the agent.
The alert fired on until the guest rebooted, and the doctor repeated its advice.

**Cause.** The agent remembers a refutation for the whole boot, and reported it whatever the setting was.

**Fix.** The metrics and `cotime status` say "own" for a guest that has declared so. The agent still remembers, so that taking the setting back does not bring the trust back.

**Test.** `ConditionTest.ARefutedOscillatorIsSettledByDeclaringItOwn`, in tests/monitor/condition_test.cpp.
