# A deposit that is restored last was read late

Found by the tester of the fixes to restores.

**The promise.** The programs notice a restore within 2.5 s, and take its files in any order.

**How it showed.** A backup was copied beside a running daemon, and its `calibration.deposit-*` file was whole only 1.5 s or 6 s after the others. The file stayed where it was.
A guest with an empty disk booted 4 s later. It showed, and started from, the record before the one that the deposit had. Copied at once, the backup gave it the right one.

**Cause.** `Freshness` looked only at the database and its log. So the folder was read again only at the next save, or after ten minutes.

**Fix.** It also compares each deposit's inode, size and date. That costs a listing of the folder at each look, on the disk's own thread.
Two other rules were weighed. The folder's own date misses a deposit that grows, and the store's work changes it too. Being stale while any deposit exists would never rest beside one that cannot be deleted.

**Tests.** `LocalStoreTest.IsStaleOnceADepositComesOrGrows`, and `test_a_deposit_that_arrives_last_is_taken_in` in tests/storage/store/test_state_folders.py.
