# A unit that starts on a read-only disk never writes to it again

Found by the tester of the disks, with the packaged agent in an emulated VM.

## How it showed

/var was remounted read-only, as ext4 does after an error, and the unit was started. 15 s after `mount -o remount,rw /var`, the agent had still written nothing. It was the same if the folder could not be made at the start, and was made afterwards. So no save is acknowledged and no event is logged until someone restarts the unit, though docs/internals/calibration.md says that a failed save is retried.

## Cause

The sandbox's mount of the folder is read-only if the disk was so at the start, and there is none if the folder was missing. `StateMount::restart_if_lost` in src/storage/store/state_mount.cpp asks for a restart only if it has once seen the folder writable. Both programs use it.

## Fix

A program that has never seen its folder writable remembers what was first in the way: errors, a read-only file system, or no folder. /proc/self/mountinfo tells a read-only file system from a read-only mount. When the obstacle has gone, the program stops and systemd starts it again.

Only a change counts, so a folder that the operator has bound read-only causes no restarts. The price is that a mend in the milliseconds between systemd's look and the program's first one goes unseen.

The test is `test_the_agent_writes_to_a_disk_that_was_read_only_at_its_start` in tests/packaging/test_unit_bugs.py.
