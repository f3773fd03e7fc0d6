# With no inotify instance left, the daemon refused to start

**Found by** the tester of the operator's tools.

**How it showed.** It exited 3, and blamed a bad file descriptor.

**Cause.** The result of `inotify_init1` was not checked, and the watch was taken for a necessity.

**Fix.** The daemon logs the limit, lists the folder at each tick, and tries for the watch again.

**Tests.** `test_a_daemon_with_no_inotify_still_finds_new_guests`, in tests/daemon/test_lesser_users.py.
