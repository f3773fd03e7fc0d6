# systemd cannot restart a program that crashes while its state disk is frozen

Found while fixing [killed-program-keeps-its-lock](killed-program-keeps-its-lock.md).

## How it showed

An agent had a write waiting on a frozen ext4 file system, and was killed. One that was started by hand took over at once. But `waitpid` reported the first one's end only after the thaw, and that is how systemd learns of a crash. The guest holds over meanwhile.

## Cause

Linux reports a process's end once its last thread has gone, and no signal ends a wait for a frozen file system.

The units had three more waits. systemd waits for a unit's last process before a restart. `StateDirectory=` calls `mkdir`, which waits for a frozen file system even if the folder is there. `PrivateTmp=` makes a folder in /var/tmp.

## Fix

Under systemd each program forks a herald, which waits on a pipe. Disk threads hold no descriptors, so the pipe closes when all other threads have ended. If the program is still unreported 0.2 s later, the herald names itself the unit's main process and has systemd kill it. Each sign of life names the main process again, in case a herald spoke just too late.

The units have `KillMode=process`, a `ReadWritePaths=` for the folder, a command that makes it only if it is missing or another user's, and no temporary folders. `TemporaryFileSystem=` was tried for those, and waited in `mkdir` as well.

Two other ways were weighed and not built. Disk work in a child process needs a protocol for every file. A thin parent as the main process changes the pid that operators signal and tune.

It costs one sleeping process for each program, and one shell command at each start.

The herald has since [given way to a child that shares the memory](frozen-disk-delays-a-stop.md#fix).

The tests are in tests/storage/store/test_ailing_disks.py, and with the real units in tests/packaging/test_unit_bugs.py.
