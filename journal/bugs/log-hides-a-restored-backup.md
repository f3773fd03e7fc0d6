# A backup that was restored beside a live `-wal` file restored nothing

Found by the tester of the operator's tools, by reading.

## How it showed

A backup's `calibration.db` was copied over a store that had a log. None of the backup's records appeared, and the next checkpoint wrote over them.

## Cause

SQLite does not tie a log to its main file, and lays the log's pages over whatever is there. A restore of both files is in that state too, between its two copies.

## Fix

Each sync also reads the main file alone, and merges what it finds. That is safe since every record has a checksum and a merge only adds. It costs one more opening.

The test is `ABackupThatIsPutBesideAnotherLogIsMerged` in tests/store/local_store_test.cpp.
