# Where /dev/shm has no access control lists, no VM gets its region

**Found by** the tester of the fixes to root's programs. 0.4.0 does not have it.

**Promise.** `provision` and the hook give each VM its region. `give_alias` means to go on without such lists.

**How it showed.** /dev/shm was a ramfs, and the folder of regions belonged to the daemon's user. Root's `provision` exited 3 with "cannot read the access control list: Invalid argument", and made no alias. The hook gave the VM a blank device and no ring. On a tmpfs both worked.

**Cause.** `acl_get_fd` fails with `ENOTSUP`. `let_read_and_write` passes its null on to `acl_to_any_text`, which sets `EINVAL`, and `give_alias` forgives only the first.

**Fix.** The null is not passed on, so the error stays `ENOTSUP`.

**Test.** `test_root_provisions_where_there_are_no_access_lists`, in tests/daemon/test_lesser_users.py.
