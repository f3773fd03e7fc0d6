# Any user's mappings could hold up `mark` and the sleep hook

**Found by** the tester of the fixes to marking.

**How it showed.** With 4,000 mappings and 900 descriptors of a file named like an alias, both took over 20 s.

**Cause.** The search listed a process's descriptors again for each of its mappings.

**Fix.** Each file is looked at once, and each process's descriptors are listed once.

**Tests.** `test_a_users_many_mappings_do_not_hold_up_a_mark`, in tests/daemon/test_lesser_users.py.
