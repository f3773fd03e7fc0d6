# A guest's reboot or shutdown is missing from the host's event log

Found by the tester of the operator's tools, on the programs of 0.4.0.

## How it showed

The daemon was stopped, a SYNCED guest was rebooted or its region removed, and the daemon was started again 0.2 s later. `cotime events` listed nothing, and did not say that anything was missed. With the daemon running, the same steps gave `guest_rebooted` and `guest_stopped`.

## Cause

Both causes come from `last_synced_`, which is only in the daemon's memory (src/monitor/incident_watch.cpp). A new watch starts from the logged incidents, and the log does not say that a guest was present, or in which boot. A guest with no region gets no watch at all (src/daemon/event_log.cpp).

## Fix

The daemon keeps a list of the guests that were SYNCED at its last look, in `last-seen` among the regions, and the next daemon starts its watches from that.
The file's own date is the time of the look, since a write would make the daemon go through its folder every second.

A line in the log for each boot would have needed no file. But after a crash it would date the stop days too early, and a line a second would push the dropouts out of the log.
If the host itself reboots with the daemon down, the list goes with it, and those stops are still not logged.

The test is in tests/tools/cli/test_operator_bugs.py.
