# A guest's reboot or shutdown is missing from the host's event log

Found by the tester of the operator's tools, on the programs of 0.4.0.

## How it showed

The daemon was stopped, a SYNCED guest was rebooted or its region removed, and the daemon was started again 0.2 s later. `cotime events` listed nothing, and did not say that anything was missed. With the daemon running, the same steps gave `guest_rebooted` and `guest_stopped`.

## Cause

Both causes come from `last_synced_`, which is only in the daemon's memory (src/monitor/incident_watch.cpp). A new watch starts from the logged incidents, and the log does not say that a guest was present, or in which boot. A guest with no region gets no watch at all (src/host/event_log.cpp).

## Open

The suggested fix, which is untried: note each guest's boot when it is first seen SYNCED, and at the daemon's start compare those notes with the regions.

The test is marked `reboot-during-daemon-outage-unlogged` in tests/cli/test_operator_bugs.py.
