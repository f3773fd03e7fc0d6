# At a boot without the state folder's device, the units start 90 s late

Found by the tester of the disks, on the fix of [failed-disk-blocks-a-start-under-systemd](failed-disk-blocks-a-start-under-systemd.md). Before that they did not start at all.

## How it showed

The state folder was a `nofail` mount in /etc/fstab, and its device was absent. The unit's start waited for the mount's, and no time was served meanwhile.

## Cause

The units are ordered after that mount, and systemd waits 90 s for a device by default.

## Fix

The units are no longer ordered after the state folder's mount. With no more than that, a program would save beneath a slow mount, which then hides what was acknowledged. That could happen before too, once systemd had given up on the device.

So packaging/systemd/state-folder gives the sandbox no folder while a mount unit for it, or for one above it, exists and is not active. systemd makes such a unit of each line of /etc/fstab. The script then stays behind, looks once a second, and restarts the unit when the mount has come. The restart also gives a new file system to the daemon's user.

The order also made a shutdown stop the program before the unmounting. A unit whose start nothing waits for, `cotime-unmount@`, has that order now, and its stop waits for the program's.
At first it asked for that stop itself. A tester saw, by reading, that `systemctl restart 'cotime*'` or a restart of the slice would then leave the program stopped. It now only joins a stop that is queued.
The order after `/var` and `/var/lib` stays. A mount that comes late is writable in the sandbox, and those hold every package's state.

It costs one restart at each boot in which the mount comes after the program. An entry that is never mounted, such as a forgotten `noauto`, keeps every save from being acknowledged.

The tests are `test_the_agents_unit_waits_for_no_device` and `test_nothing_is_stored_beneath_a_late_mount_and_it_is_used_when_it_comes`, in tests/packaging/test_unit_bugs.py.
