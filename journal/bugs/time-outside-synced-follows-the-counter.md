# The time outside SYNCED takes in a jump of the counter

**Found by** the tester of the clients and connectors.

**How it showed.** Three guests were each paused for 2 s under a marker, and each was out of SYNCED for 2.1 s. `cotime_guest_outside_synced_seconds_total` and the column OUTSIDE said 2.13 s with no jump, 3,602 s after a jump forward by an hour, and 0.11 s after a jump back. The event log had the right lengths.

**Cause.** `Statistics::count_round` takes the time between two rounds from the counter, also across a disruption.

**Open.** Across a disruption, count no more than the host's time has advanced, and use that if the counter went back.

**Test.** `test_a_jump_of_the_counter_is_not_time_outside_synced`, in tests/monitor/test_counts_and_panels.py.
