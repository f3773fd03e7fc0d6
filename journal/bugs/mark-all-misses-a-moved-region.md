# `mark --all` exits 0 and misses a region that has been moved

**Found by** the tester of marking and monitoring, on the programs after 0.4.0.

**How it showed.** The daemon was dead, and a guest that is a process was frozen. Its region, or the whole folder, was renamed, and in the second case an empty folder was made. `mark --all` printed nothing and exited 0, and the guest then read SYNCED and 2.05 s wrong.
A deleted region was reached. With a daemon running, the moved one was voided, but got no marker either.

**Cause.** Earlier regions are sought by the name in /proc, which follows a rename. A VM is still found by its alias.

**Open.** Also seek by inode those that the list in `daemon.lock` holds. For a moved folder, take any mapped file on the same file system that has the name and the header of a region, and whose folder no daemon owns.

**Test.** `test_a_mark_of_all_reaches_a_moved_region_or_fails`, in tests/host/test_names_that_move.py.
