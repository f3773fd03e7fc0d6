# Each marker in an outage put the clock further ahead

**Found by** the tester of the core, on the programs of 0.4.0.

**How it showed.** With the daemon down, 18 marked pauses of 10 s left the clock 1,785 ms ahead, and SYNCED took 3.62 s.

**Cause.** Each marker added its allowance for drift to the lead of the one before.

**Fix.** A clock that stands at a marker aims at that marker's date, and slews back to it at half speed when it runs on.

**Test.** `Leads.DoNotPileUpOverManyMarkers`, in tests/servo/sync/leads_test.cpp.
