# A fault just before a guest's stop was logged as part of the plan

**Found by** the tester of the operator's tools, on the programs of 0.4.0.

**How it showed.** An unmarked pause within a second of the removal of the region left only `guest_stopped`, with no wrong stretch.

**Cause.** The daemon looks once a second, and let go of the region without looking again.

**Fix.** It keeps the mapping until its next look, and reads the last report then.

**Test.** `IncidentWatchTest.AFaultJustBeforeAStopIsNoPartOfThePlan`.
