# `mark --all` misses a process's region that was renamed

**Found by** the tester of the fixes to marking.

**How it showed.** With the daemon dead and a guest paused, its region or the whole folder was moved aside. `mark --all` exited 0, and the guest read SYNCED and 2 s wrong.

**Cause.** Earlier regions are found by the name that /proc shows, which follows a rename.

**Open.** No fix has been tried. Matching any region by its header would void those of another daemon's folder. The likely cure is for the daemon to note its folder's path in each region, and for the search to go by that.

**Tests.** `test_a_mark_reaches_a_region_that_was_renamed_or_fails` is expected to fail, in tests/host/test_marking.py.
