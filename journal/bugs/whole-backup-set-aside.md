# A whole backup of the calibration is set aside as damaged, and its records are dropped

Found by the tester of the operator's tools, on the programs of 0.4.0.

## How it showed

Version 3 was acknowledged, and the host's store was backed up with `VACUUM INTO`. Root copied it back, which leaves it root's with mode 0644 in the daemon's folder. The daemon logged that its copies were damaged, renamed the file to `calibration.db.damaged`, which the manual says may be deleted, and went on with no guest's record. With the guest's disk empty, `show` exited 1 and the next save was version 1. The same file, owned by the daemon's user, gave version 3.

## Cause

Such a backup is not in WAL mode, so the `PRAGMA journal_mode = WAL` of every opening has to write, and fails with SQLITE_READONLY. `DatabaseError::damaged` counts that as damage (src/storage/store/database.cpp), and `LocalStore::read` returns before it has read a row.

## Fix

An error on a database whose file, log or folder the program may not write is never damage, and the journal mode of such a one is left alone. Its records are read and served. Saves fail, and say why.

The test is in tests/storage/store/test_state_folders.py.
