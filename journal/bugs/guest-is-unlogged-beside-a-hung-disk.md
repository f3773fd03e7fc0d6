# The host logs nothing of a guest that comes and goes while its disk hangs

Found by the tester of the disks, on the programs.

## How it showed

The daemon's state folder hung. A guest was launched, marked and shut down, and the disk came back. `cotime events` listed nothing and exited 0. With a sound disk, or with the guest launched before the disk hung, it listed `marker` and `guest_stopped`. docs/reference/cli.md says that events wait in memory while the disk hangs, and that any loss is told.

## Cause

`EventLog::admit` in src/daemon/event_log.cpp gives a guest its watch only once that guest's log has been read. Until then `look_at` skips it, and its region is let go unread when it leaves. After a restart of the daemon beside a hung disk, every guest is such a newcomer.

## Fix

The daemon holds its looks at a guest that has no watch yet, and shows them to the watch once the log has been read (src/monitor/held_looks.h). So nothing is logged twice. Only looks that show news, and the one before each, are held: up to 512 for a guest.

The test is `test_a_guest_that_comes_and_goes_while_the_hosts_disk_hangs_is_logged` in tests/storage/store/test_ailing_disks.py.
