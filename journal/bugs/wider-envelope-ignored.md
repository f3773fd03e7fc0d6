# A restart with a wider envelope kept the old bound

**Found by** the tester of the core, on the programs of 0.4.0.

**How it showed.** `envelope_step_ppm` went from 0.25 to 4 at a restart. With the daemon dead, a step of 3.5 ppm then left readings SYNCED and 3,809 ns wrong.

**Cause.** The agent dropped the kept evidence, and then read the same proof back out of the page's model. A proof only narrows, so the old limit lived on in it.

**Fix.** Nothing is read back. An agent with no evidence under its own settings withdraws the page's bound in its first round. The worst SYNCED error in that case is now 612 ns.
The cost is one dropout and one disruption at a restart with another envelope or other floors.

**Test.** `Assumptions.OtherSettingsWithdrawTheBoundAtOnce` and the three after it, in tests/servo/sync/assumptions_test.cpp.
