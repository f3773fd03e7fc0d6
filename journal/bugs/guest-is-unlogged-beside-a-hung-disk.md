# The host logs nothing of a guest that comes and goes while its disk hangs

Found by the tester of the disks, on the programs.

## How it showed

The daemon's state folder hung. A guest was launched, marked and shut down, and the disk came back. `cotime events` listed nothing and exited 0. With a sound disk, or with the guest launched before the disk hung, it listed `marker` and `guest_stopped`. docs/cli.md says that events wait in memory while the disk hangs, and that any loss is told.

## Cause

`EventLog::admit` in src/host/event_log.cpp gives a guest its watch only once that guest's log has been read. Until then `look_at` skips it, and its region is let go unread when it leaves. After a restart of the daemon beside a hung disk, every guest is such a newcomer.

## Open

Give each newcomer a watch at once, hold its incidents, and drop those that the log turns out to have.

The test is marked `guest-is-unlogged-beside-a-hung-disk` in tests/store/test_ailing_disks.py.
