# A running program spoils a restore that it sees half done

**Found by** the third tester of the operator's tools, on the programs after 0.4.0.

**The promise.** docs/internals/calibration.md: "The programs may run during a restore", and a merge only adds.

**How it showed.** 24 guests had acknowledged saves, and the host's state folder was backed up. All disks then came back empty, and a new daemon served one other guest while the two files were copied back.

| the restore | guests with no record afterwards |
|---|---|
| `cp` of both files at once | 0 |
| `calibration.db`, and its log 3 s later | 0 |
| the log, and `calibration.db` 3 s later | 4 |
| each through a shell's `>`, with the first byte 1.5 s late, as from `ssh` | 24 |

Every command exited 0, and nothing was set aside as damaged.

**Cause.** The store repairs what it sees at once. `LocalStore::write` deletes a main file that holds no record, so the rest of the copy goes into a file with no name.
A log that comes first is laid over the wrong main file, where only some of its pages can be reached. A later checkpoint empties it.

**Fix.** A store does not take its turn while anyone has either file open for writing. It learns that by asking the kernel for a lease, and its saves go to deposits meanwhile.
It also picks records out of the log's bytes by their checksums, so a log needs no main file. All four restores above now lose nothing.

Renaming instead of deleting was weighed: the files would have to be kept for ever, since nothing says that their writer has finished.

A lease tells nothing on NFS or SMB, or of another user's file unless the program is root. Of those, only another user's empty file is waited for. The manual says to copy under another name there, and rename.

**Tests.** `test_a_backup_that_arrives_slowly_is_merged`, in tests/storage/store/test_state_folders.py, and `ABackupWhoseLogComesFirstIsMerged`, in tests/storage/store/local_store_test.cpp.
