# A jump that only an exchange showed did not count as a disruption

**Found by** the tester of the clients, on the programs of 0.4.0.

**How it showed.** After an unmarked jump ahead of 1 ms or 500 ms, `disruptions` stayed 0, and no watch said DISRUPTED.

**Cause.** The page counted markers, alarms and withdrawals, but not contradictions.

**Fix.** It counts those too.

**Test.** `Assumptions.AJumpThatOnlyAnExchangeShowsCountsAsADisruption`, in tests/servo/sync/assumptions_test.cpp.
