# A pause that ended on a new timescale was logged without its length, and late

**Found by** the tester of the operator's tools, on the programs of 0.4.0.

**How it showed.** A pause of 8 s was listed as 2.2 s, starting 6 s too late.

**Cause.** Dates were carried to the new epoch by the clock's whole step, which includes the pause that a frozen counter never saw.

**Fix.** They are carried by the change in the host's offset to UTC, which is all that two timescales share. That only ever moves a date back, so a host with a wrong system clock cannot shorten a dropout. An agent that was restarted during the pause does not know the old offset, and keeps to the step.

**Test.** `StatisticsTest.APauseStaysInItsDropoutOnANewTimescale`.
