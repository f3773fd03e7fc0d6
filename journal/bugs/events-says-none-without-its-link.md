# `cotime events --regions` says "No dropouts." though the log has some

Found by the tester of the operator's tools, on the programs of 0.4.0.

## How it showed

A dropout was logged, and listed with the daemon dead. The folder of regions was then removed, as at a reboot, and `cotime provision` made it again. The command now printed "No dropouts." and exited 0, with no word that it had found no log. `--state` still listed the dropout.

## Cause

The link `events` goes with the folder. `show_hosts_log` falls back on the default state folder only without `--regions`, and `logged_guests` takes a missing folder as an empty one (src/tools/cli/events_command.cpp, src/monitor/incident.cpp).

## Fix

With no folder of logs, the command lists what the regions hold, says that dropouts may be missing, and exits 3.

The test is in tests/tools/cli/test_operator_bugs.py.
