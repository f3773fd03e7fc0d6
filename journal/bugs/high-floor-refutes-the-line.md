# A floor that was too high also refuted the shared oscillator

**Found by** the tester of the core, on the programs of 0.4.0.

**How it showed.** After a floor of 4,000 ns had been taken out again, the margin stayed at 1.8 s in place of 30 s, and the doctor blamed the oscillator.

**Cause.** An exchange that was quicker than the floors counted as a contradiction of the line.

**Fix.** It drops the floors alone. A floor that is only a little too high looks like any other failure, so whatever failed while floors were in force gets another trial when one is lowered.

**Test.** `Assumptions.AFloorThatWasTooHighConvictsNothingElseOnceItIsTakenOut`, in tests/servo/sync/assumptions_test.cpp.
