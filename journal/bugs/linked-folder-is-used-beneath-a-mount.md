# A state folder that was a link was used beneath a mount that had yet to come

**Found by** a tester of the fixes, who ran packaging/systemd/state-folder with a stand-in for `systemctl`.

**How it showed.** The state folder was a symbolic link to a mount point, whose mount was not active. The script gave it to the sandbox, so the mount would have hidden what was acknowledged until then. Named directly, the same folder was withheld.

**Cause.** [The search for an absent mount](missing-disk-delays-a-boot.md) compared paths as they were written.

**Fix.** Once the folder has answered, the script resolves its path, and searches again if that differs.

**Test.** `test_a_folder_that_links_into_a_mount_is_given_only_once_that_has_come`, in tests/packaging/test_unit_bugs.py.
