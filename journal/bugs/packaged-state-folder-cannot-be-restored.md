# After its state folder is restored or deleted, the packaged agent can save nothing until it is restarted

Found by the tester of the operator's tools, on the programs of 0.4.0.

## How it showed

In an emulated VM with the shipped unit, `mv /var/lib/cotime /var/old; cp -a backup /var/lib/cotime` made `cotime calibration save` exit 3 with "the guest's disk is failing (disk I/O error)", still 15 s later. After `rm -rf` of the folder it was not made again ("Read-only file system"). Restoring only the files worked, and so did a restart. The doctor warns, but its fix is to let the agent write the folder, which it seems to be able to. The manual promises the repair while the programs run. The daemon's unit is built alike.

## Cause

`StateDirectory` with `ProtectSystem=strict` is a bind mount of that one folder over a read-only `/var/lib`. The mount leaves with the old folder, and the new one is read-only to the program. Nothing makes the program exit, so systemd never sets the mount up again.

## Open

The suggested fix, which is untried: let the program exit, to be restarted, when its state folder has become another inode and is read-only; or keep the store in a subfolder. Say in the doctor's fix and in docs/calibration.md that a restart mends it.

The test is marked `packaged-state-folder-cannot-be-restored` in tests/packaging/test_unit_bugs.py.
