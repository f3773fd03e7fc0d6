# A deposit that is restored last is read late

Found by the tester of the fixes to restores.

**The promise.** The programs notice a restore within 2.5 s, and take its files in any order.

**How it showed.** A backup was copied beside a running daemon, and its `calibration.deposit-*` file was whole only 1.5 s or 6 s after the others. The file stayed where it was.
A guest with an empty disk booted 4 s later. It showed, and started from, the record before the one that the deposit had. Copied at once, the backup gave it the right one.

**Cause.** `Freshness` looks only at the database and its log. So the folder is read again only at the next save, or after ten minutes.

**Suggested fix.** Add the deposits' names, sizes and dates to what `Freshness` compares. The folder's own date was weighed, but the store's work changes that too, so it might never rest.

**Open.** No fix has been tried. The test is `test_a_deposit_that_arrives_last_is_taken_in`, in tests/store/test_state_folders.py.
