# After its state folder is restored or deleted, the packaged agent can save nothing until it is restarted

Found by the tester of the operator's tools, on the programs of 0.4.0.

## How it showed

In an emulated VM with the shipped unit, `mv /var/lib/cotime /var/old; cp -a backup /var/lib/cotime` made `cotime calibration save` exit 3 with "the guest's disk is failing (disk I/O error)", still 15 s later. After `rm -rf` of the folder it was not made again ("Read-only file system"). Restoring only the files worked, and so did a restart. The doctor warns, but its fix is to let the agent write the folder, which it seems to be able to. The manual promises the repair while the programs run. The daemon's unit is built alike.

## Cause

`StateDirectory` with `ProtectSystem=strict` is a bind mount of that one folder over a read-only `/var/lib`. The mount leaves with the old folder, and the new one is read-only to the program. Nothing makes the program exit, so systemd never sets the mount up again.

## Fix

When `$STATE_DIRECTORY` was writable, and is now gone or another inode in a read-only tree, the program stops and systemd starts it again (src/storage/store/state_mount.cpp). [A folder that the setting `state` names](moved-state-folder-cannot-be-restored.md) is watched too. Letting the units write all of /var/lib would have cost the sandbox.

The tests are in tests/storage/store/test_ailing_disks.py, with mounts like systemd's, and tests/packaging/test_unit_bugs.py.
