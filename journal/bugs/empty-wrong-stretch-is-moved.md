# The audit invented 2 ms of wrong readings

**Found by** the tester of the clients.

**How it showed.** An agent was restarted before it had set the clock, while the daemon was down. Both audits then listed `found_wrong` at the clock's setting, in 6 guests of 6.

**Cause.** The second agent moved all of the report's dates to the new timescale, and with them the zeros that stand for no wrong stretch.

**Fix.** A wrong stretch is moved only if there is one. A step of the reference moved it too, and now shares that code. The unused slots for dropouts are moved as well, but every reader goes by their count.

**Test.** `StatisticsTest.SettingTheClockUnderASecondAgentInventsNoWrongStretch`.
