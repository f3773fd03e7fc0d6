# A backup in one file is overlaid by the log that lies beside it

**Found by** the second tester of the operator's tools, on the programs after 0.4.0.

**How it showed.** Version 4 was acknowledged, and the host's store was backed up with `VACUUM INTO`, or with SQLite's backup call. Both disks then came back empty, and the daemon made a new store for another guest.
With the daemon stopped, the backup was copied to `calibration.db`. `calibration show` then said that there was no record, and no program logged damage. With `calibration.db-wal` deleted first, it showed version 4.

docs/internals/calibration.md says to copy or restore both files. But such a backup has only one, and so has a copy of a folder whose store `sqlite3` was the last to close.

**Cause.** Nothing ties an SQLite log to its database. The store never empties its log on closing, so the log's pages replace the backup's, and the result is a sound database.

**Fix.** Each sync also reads the main file alone, and merges what it finds. That is safe since every record has a checksum and a merge only adds. It costs one more opening. It also covers a restore of both files, between its two copies.

**Test.** `test_a_backup_in_one_file_is_not_overlaid_by_the_log_beside_it`, in tests/storage/store/test_state_folders.py, and `ABackupThatIsPutBesideAnotherLogIsMerged` in local_store_test.cpp.
