# systemd starts neither program while its state disk gives errors, or is missing

Found by the tester of the disks, with the packaged units in an emulated VM.

## How it showed

- Every call on the state folder failed at once, and the program was killed. Each try of the timer ended with `226/NAMESPACE`.
- The state folder was a `nofail` mount in /etc/fstab, and its device was absent. The unit's start failed with `dependency`, and it stayed inactive.

Both units do so. With a sound disk they were back in 0.3 to 0.5 s, and a program that is started by hand serves time beside such a folder. docs/reference/promises.md says that no promise about time depends on a disk.

## Cause

The `-` of `ReadWritePaths=` excuses only a folder that does not exist. `RequiresMountsFor=` makes the mount a requirement, even if fstab says `nofail`.

## Fix

`ReadWritePaths=` names a link in /run, which the command before the start makes only if the folder answers. Otherwise the program starts with nothing to write to, and [restarts when the disk is mended](mended-disk-stays-read-only.md). Left in place, the link failed that command too, since systemd 252 follows it even for a `+` command. So it is [deleted before each start](disk-that-fails-during-a-start-blocks-the-next.md).

The units do not require the folder's mount, [nor wait for it](missing-disk-delays-a-boot.md).

The test is `test_the_agents_unit_starts_beside_a_disk_that_fails_or_is_missing` in tests/packaging/test_unit_bugs.py.
