# Any user's lock could hold up a launch or `provision`

**Found by** the tester of the guards.

**How it showed.** `flock` on the hook's folder hung every `prepare`. One on a lent region or on the ring hung `provision --group` and the hook's `start`.

**Cause.** Root waited without limit for locks on files that others can open.

**Fix.** Both use `regions::FolderLock`: a file of mode 0600, and a wait with a limit.

**Tests.** `test_no_lock_that_a_user_can_take_holds_up_a_launch`, in tests/daemon/test_lesser_users.py.
