# The daemon's user can hang root's `cotime events` with a pipe

**Found by** the tester of marking and monitoring, on the programs after 0.4.0.

**How it showed.** The owner of the folder of regions put a pipe in the place of one guest's log. `cotime events` waited until it was ended, and listed no other guest.

**Cause.** `lines_of` in src/monitor/event_files.cpp opened whatever had the log's name, and followed links.

**Fix.** Only a plain file is read, and no link at the log's name is followed. A file of over 64 MiB is refused; the programs write at most 512 KiB to one.

**Test.** `test_events_waits_for_no_pipe`, in tests/daemon/test_lesser_users.py.
