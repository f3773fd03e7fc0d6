# systemd cannot restart a program that crashes while its state disk is frozen

Found while fixing [killed-program-keeps-its-lock](killed-program-keeps-its-lock.md).

## How it showed

An agent had a write waiting on a frozen ext4 file system, and was killed. One that was started by hand took over at once. But `waitpid` reported the first one's end only after the thaw, and that is how systemd learns of a crash. The guest holds over meanwhile.

## Cause

Linux reports a process's end once its last thread has gone, and no signal ends a wait for a frozen file system.

## Open

Giving the disk threads descriptors of their own frees the locks, but not the exit status. The fix that is left is untried: do all disk work in a child process, with the records and events passed over a socket, and let the units start again while that child is still there.

The test is marked `frozen-disk-hides-a-crash-from-systemd` in tests/store/test_ailing_disks.py.
