# A pmem region that was cut short was marked where its VM never looks

**Found by** the tester of the guards.

**How it showed.** `mark` exited 0, with the file regrown to 1 MiB and the marker at offset 0. The VM's region is at 2 MiB.

**Cause.** The carrier was known only by the file's size.

**Fix.** A pmem file also has its sticky bit set, which stays with the inode through a cut or a deletion. A file of an earlier release gets it when this one first opens it for writing, as the daemon does at its start. The list in `daemon.lock` would be lost with the folder, and tmpfs has no user attributes on Debian 12's kernel.

**Tests.** `test_a_pmem_region_that_was_cut_short_is_marked_where_its_guest_looks`, in tests/daemon/test_marking.py.
