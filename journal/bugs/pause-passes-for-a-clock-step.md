# A frozen pause passed for a step of the system clock

**Found by** the tester of histories.

**How it showed.** After a pause of 30 s, a guest's audit called the next 30 s `clock_stepped`.

**Cause.** A round from before the pause was dated by the counter since, which had stood still. The doubt then reached into the future.

**Fix.** A look takes the reference from the newest round, and not at all if a marker has come or the host's time is beyond it. If the system clock has not stepped, the doubt ends at the present.

**Tests.** `LogInACrowd.NoLookIsDatedByACounterThatAMarkerHasVoided` and `RecordTest.ASystemClockThatStoodStillPutsNoOtherTimeInDoubt`.
