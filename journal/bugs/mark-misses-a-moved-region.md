# `mark --all` missed a process's region that was renamed

**Found by** the tester of the fixes to marking.

**How it showed.** With the daemon dead and a guest paused, its region or the whole folder was moved aside. `mark --all` exited 0, and the guest read SYNCED and 2 s wrong.

**Cause.** Earlier regions were found by the name that /proc shows, which follows a rename.

**Fix.** The daemon and a process's agent note in a region's header which folder and name it has. The search reads that from any shared file on the folder's file system whose owner fits. Matching any region by its magic would have voided those of another daemon's folder. A region that only an earlier release has served has no such note, and a holder in another mount namespace is not searched this way.

**Tests.** `test_a_mark_reaches_a_region_that_was_renamed` and `test_a_mark_leaves_the_region_of_another_folder_alone`, in tests/daemon/test_marking.py.
