# A user's entry in /dev/shm stopped a VM, or became its region

**Found by** the tester of the guards.

**How it showed.** A folder at the alias made `prepare` exit 3. One at the draft's name, which had the hook's pid in it, left the user's own file for QEMU.

**Cause.** The hook removed the alias by name, used a draft that could be guessed, and took any file at the alias for its own.

**Fix.** The draft has a random name, and takes the place of whatever has the alias in one step. Access is granted through the region's own name.

**Tests.** `test_a_users_entry_at_an_alias_changes_nothing_for_a_vm`, in tests/daemon/test_lesser_users.py.
