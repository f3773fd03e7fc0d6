# A running program spoils a restore that it sees half done

**Found by** the third tester of the operator's tools, on the programs after 0.4.0.

**The promise.** docs/calibration.md: "The programs may run during a restore", and a merge only adds.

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

**Suggested fix.** Rename such files instead of deleting or emptying them, and merge what they hold later. Records have checksums, so they can be picked out of a log without its main file.

**Open.** The test is `test_a_backup_that_arrives_slowly_is_merged`, in tests/store/test_state_folders.py.
