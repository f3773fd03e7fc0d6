# A save that follows a restore is acknowledged, and lost at a power cut

Found by the tester of the disks, on the programs.

## How it showed

Both state folders were on ext4, and were restored as docs/internals/calibration.md says, with the programs running: `mv`, then `cp -aT`. A save was acknowledged 4 s later. The programs were killed, and what had reached the block device was mounted afresh. `calibration.db` had no bytes on either side, and `calibration show` said that nothing had been saved. The backup's record was gone too.

With `sync` after the copy, or with the programs stopped for the restore, the record survived. A restore of one folder lost that copy alone. The window lasts until the kernel writes the copied files back, about 30 s. The disk must have hundreds of megabytes, since ext4 delays no allocation on a small one.

## Cause

A commit flushes only `calibration.db-wal`. `cp` flushes nothing, and `LocalStore::write` in src/storage/store/local_store.cpp flushes the main file only by a checkpoint: at a program's first write, after a failure, or when the log is long. A main file with no bytes counts as an empty store, whatever its log holds.

## Fix

Each sync ends by comparing the main file's inode and change time, and the inodes of the log and the folder, with those that it last flushed. If they differ, it flushes both files, the folder and its parent. That includes a sync that finds nothing to write.

It costs four more flushes at a program's first sync and after each checkpoint, which is about every tenth commit.

The test is `test_a_save_after_a_restore_outlasts_a_power_cut` in tests/storage/store/test_ailing_disks.py.
