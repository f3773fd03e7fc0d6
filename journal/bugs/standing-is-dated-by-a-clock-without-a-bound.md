# The host's standing is dated by a clock that has no bound

**Found by** the tester of the clients and connectors.

**Promise.** `age_ns` of `cotime_host_standing` is the time since the daemon last looked, or `COTIME_UNBOUNDED` if the guest cannot tell.

**How it showed.** Daemon and agent were killed, and the guest was marked. 4 s later `age_ns` was 14 ms, and it stayed so. Without the marker it was 4.01 s. So `synchronized` and `max_error_ns` pass for fresh however long the daemon is dead.

**Cause.** `cotime_host_standing` takes the age from any reading on the host's timescale. One that stands at a marker does not move.

**Fix.** A reading that has no bound gives no age. The other fields still go by its time, which is the best guess of whether a leap second has passed.

**Test.** `Api.AClockThatStandsAtAMarkerDoesNotCallTheStandingFresh`, in tests/daemon/utc/api_test.cpp.
