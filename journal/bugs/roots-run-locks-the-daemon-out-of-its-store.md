# One run as root keeps the daemon's user from saving

**Found by** the tester of the fixes to root's programs.

**Promise.** `calibration save` exits 0 once both copies are flushed, and the daemon keeps the second copy.

**How it showed.** 0.4.0's daemon had run as its own user. After the upgrade, root ran `cotime-host` once by hand on the same state folder. Back under its own user, the daemon failed each save with "the host's disk is failing". Without root's run it saved, and so did 0.4.0 after a run of its own as root.

**Cause.** `Database::take_turn` makes `calibration.lock` as the caller's, with mode 0600, and the file stays. The unit mends ownership only if the folder itself is another user's. If root's run is the first to save, the database is root's too, in 0.4.0 as well.

**Fix.** A lock that root makes goes to the folder's owner. One that was there is never given away, since it could be a hard link to a file of root's. A database that root made stays root's, and a save's error then names the file and the cause.

**Test.** `test_the_daemons_user_saves_after_a_run_as_root`, in tests/daemon/test_lesser_users.py.
