# A running store deletes a deposit that is being restored

Found by the tester of the fixes to restores.

**The promise.** The programs may run during a restore, notice it within 2.5 s, and leave a file alone while it is open for writing. A deposit belongs in a backup.

**How it showed.** A backup had an acknowledged save in a `calibration.deposit-*` file. It was copied back beside a running daemon, and each file's bytes came 1.5 s after its opening.
Every command exited 0, but the guest then started from the record before. Copied at once, the backup lost nothing.

**Cause.** `take_turn` asks for a lease only on the database and its log. `find_deposits` takes the empty file for a whole one, and `flush_what_others_wrote` deletes it.

**Fix.** A deposit that is open for writing is not deleted. A store closes its own before it gives it its name: the first try did not, and tests/storage/store/deposit_power.cpp failed.
Such a deposit may still be [read late](restored-deposit-is-read-late.md).

**Test.** `test_a_deposit_that_arrives_slowly_is_kept`, in tests/storage/store/test_state_folders.py.
