# `audit` and `events` never ended beside a hung disk

**Found by** the tester of stored data.

**How it showed.** All four commands were there after 30 s, and after SIGKILL.

**Cause.** They gave up on their thread, but Linux reports an exit only with the last thread. One that waits behind another's lookup of the same name heeds no signal. The old test's state folder was the mount point, which needs no lookup.

**Fix.** The whole command runs in a child that holds none of the caller's descriptors. The parent passes on its output and its exit code. The child stays until the disk answers.
Two other commands leave a thread behind, for libvirt and for the owner of the daemon's state folder. Neither has been seen to hang, and they are unchanged.

**Tests.** `test_both_commands_end_behind_a_daemon_that_waits_for_the_same_disk`, in tests/storage/events/test_kept_logs.py.
