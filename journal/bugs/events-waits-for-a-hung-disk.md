# `cotime events` waited for ever for a disk that hangs

Found by the reviewer of the privileged programs' waits, by reading.

## How it showed

With the state folder on a FUSE file system that has no server, the command printed nothing and never ended.

## Cause

It read the logs on its only thread.

## Fix

Another thread looks at the disk. The command ends with exit code 3 once that thread has done no work for 10 s. A limit on the whole time would refuse long logs on a slow machine.

The test is `test_events_gives_up_on_a_disk_that_hangs` in tests/storage/store/test_ailing_disks.py.
