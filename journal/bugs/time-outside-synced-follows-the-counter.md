# The time outside SYNCED takes in a jump of the counter

**Found by** the tester of the clients and connectors.

**How it showed.** Three guests were each paused for 2 s under a marker, and each was out of SYNCED for 2.1 s. `cotime_guest_outside_synced_seconds_total` and the column OUTSIDE said 2.13 s with no jump, 3,602 s after a jump forward by an hour, and 0.11 s after a jump back. The event log had the right lengths.

**Cause.** `Statistics::count_round` takes the time between two rounds from the counter, also across a disruption.

**Fix.** Across a disruption, the time between two rounds is the lesser of what the counter and the clock say. If the counter went back, it is what the clock says. Summing the dropouts' lengths would be simpler, but would add frozen pauses, which the metric is documented to leave out.

**Test.** `test_a_jump_of_the_counter_is_not_time_outside_synced`, in tests/monitor/test_counts_and_panels.py.
