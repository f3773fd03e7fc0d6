# After a leap and a new epoch, the wrong stretch ends in the future

**Found by** the tester of the clients and connectors, in the fix for [a leap that was booked as an outage](leap-is-booked-as-an-outage.md).

**Promise.** `CotimeGuestFoundWrong` fires for 5 minutes. The time outside SYNCED leaves out a jump of the counter.

**How it showed.** The counter leapt 2 h ahead with no marker, and `cotime new-epoch` followed. 3 s later `cotime_guest_since_wrong_stretch_seconds` was 0, in 6 runs of 6, and the alert fires for as long as that is under 5 minutes. Before that fix it was 3.1 s, and after a jump back it is right.

If the leap came while no agent ran, the time outside SYNCED also still rose by 7,200 s, and the dropout was logged with a length of 0 ns.

**Cause.** Dates no longer move at a new epoch on the same timescale. But the end of a wrong stretch is dated by the clock that leapt.
A new agent has had no answer to measure from, so it caps nothing.

**Fix.** No date in the report may lie after the clock. A new agent measures from the last exchange in the report that it inherits. A dropout that ends within the old margin is still logged as 0 ns long, since it is [dated at that margin's end](leap-is-booked-as-an-outage.md).

**Test.** `test_a_wrong_stretch_ages_after_a_leap_and_a_new_epoch`, in tests/monitor/test_counts_and_panels.py.
