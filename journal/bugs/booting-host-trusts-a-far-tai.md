# A host that had just booted trusted a TAI that was 0.2 s from its cell

**Found by** [the trial on separate machines](../cell-on-separate-machines.md).

**How it showed.** Ticks were trusted for 3 s before chronyd's first step, and again between its steps. At those steps 216 translations were wrong and 42 ticks fired early.

**Cause.** The steering limit was in force from the daemon's start, though it cannot hold before the time daemon has set the clock. The guide only said to wait.

**Fix.** The limit is suspended until the time daemon has settled, once in each boot. [The chain's page](../source-chain.md#when-the-first-steps-are-over) has the rule and those that lost.

**Cost.** TAI comes about 45 s after a boot with the guide's file, and a host that follows nothing on purpose needs `time_source = "off"`. A chronyd that is restarted may step again, and so may one that allows more than 30 updates.

**Test.** tests/daemon/utc/first_steps_test.cpp, and `test_a_booting_host_has_no_limit_in_force_while_the_guides_chronyd_may_step` with the real chronyd.
