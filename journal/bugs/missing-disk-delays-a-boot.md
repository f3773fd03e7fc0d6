# At a boot without the state folder's device, the units start 90 s late

Found by the tester of the disks, on the fix of [failed-disk-blocks-a-start-under-systemd](failed-disk-blocks-a-start-under-systemd.md). Before that they did not start at all.

## How it showed

The state folder was a `nofail` mount in /etc/fstab, and its device was absent. The unit's start waited for the mount's, and no time was served meanwhile.

## Cause

The units are ordered after that mount, and systemd waits 90 s for a device by default.

## Open

With no order at all, each boot with a slow `nofail` mount would log its first events beneath that mount, where they are hidden. Untried: drop the order, and give the program no folder while a mount for it is configured and absent.

The test is marked `missing-disk-delays-a-boot` in tests/packaging/test_unit_bugs.py.
