# A state disk that begins to fail during a unit's start, or after a refused one, blocked the next

Found by the fixer of the store, by reading the fix of [failed-disk-blocks-a-start-under-systemd](failed-disk-blocks-a-start-under-systemd.md).

## Cause

`ReadWritePaths=` names a link in /run, which was deleted only once the program runs. After a start that failed it stays. If the folder then gives errors, systemd fails each of the unit's commands on that link, also the one that would delete it.

## Fix

Before each start, a unit with no sandbox deletes the link if it is still there. So a disk that fails in mid-start costs one try. That unit was an `OnFailure=` at first, which is not meant for a failure that systemd follows with a restart, such as [a start that hangs](hung-mount-blocks-a-start-under-systemd.md).
`ExecStopPost=` was weighed. It would meet the link itself, and would delay each restart after a crash.

The test is `test_the_agents_unit_starts_beside_a_disk_that_failed_after_a_refused_start` in tests/packaging/test_unit_bugs.py. It runs the agent's unit; the daemon's has the same lines.
