# A hung mount hung the hook and `provision --remove`

**Found by** the tester of the guards.

**How it showed.** Both hung while any process had a file with "guest-" in its path open on a mount that did not answer.

**Cause.** The search for a region's users called `stat` on each such file.

**Fix.** It asks with `AT_STATX_DONT_SYNC`, which takes the kernel's cached facts.

**Tests.** `test_a_hung_mount_holds_up_no_removal`, in tests/daemon/test_lesser_users.py.
