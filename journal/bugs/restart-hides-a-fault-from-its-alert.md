# A restart of the daemon hides a fault of the reference from `CotimeReferenceBroken`

**Found by** the tester of the clients, on the programs of 0.8.0. The tester of the standby had suspected the first case.

**How it shows.** Three hosts had TAI as their reference, and a stand-in for their system clocks. A real Prometheus ran the shipped rules. On each host the reference stepped by 1 ms:

| when it stepped | `cotime_host_reference_alarms_total` | the alert |
|---|---|---|
| While only the standby ran, for the first time | rose from 0 to 1 | fired |
| While only the standby ran, six minutes after an earlier fault | was 1 before and after | did not fire |
| Between two scrapes, and the daemon was restarted before the second | was 0 before and after | did not fire |

The guests' own dropouts paged in all three cases. So somebody is told, but not that the reference broke.

**Cause.** The count is kept in `daemon.notes`, but each daemon subtracts the faults that ended before it began, in src/daemon/serve/responders.cpp. The rule needs a rise, and has no age to go by.

**Not tried.** The daemon could serve the whole count, as it does for the steps of the system clock.

**Test.** `test_the_count_of_the_references_faults_outlasts_a_restart`, in tests/daemon/utc/test_steered_references.py, is expected to fail.
