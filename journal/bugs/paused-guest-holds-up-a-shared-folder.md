# A guest that is paused in a save holds up every guest that shares its state folder

Found by the tester of the disks, on the fix of [agents-erase-each-others-records](agents-erase-each-others-records.md).

## How it showed

Two guests that are processes had one state folder, as they do by default. One was stopped a few milliseconds into a save. The other's `calibration save` then timed out after 40 s, `show` called its copy `failing`, and the doctor said to make room on the disk. With the first guest stopped while idle, the save took 0.1 s. docs/internals/calibration.md says that no guest can hold up other guests' saves.

## Cause

`Database::take_turn` waits for `calibration.lock` with no limit, and a stopped agent keeps it. An agent also takes the lock to read the store after any neighbour's save. Without that lock, SQLite's own would make the save fail sooner.

## Fix

A store that finds the database held for 2 s, by either lock, flushes what it knows to a deposit: a file of its own that is written once (src/storage/store/deposits.h). Every read of the folder includes the deposits, and whoever next has the database merges, flushes and deletes them. An agent that starts meanwhile reads the database without locks.

A database for each guest was weighed and not built. Earlier releases would find none of its records on the way back, where they now miss only a deposit that is still waiting, and take that record from the host's copy.

The test is `test_a_guest_that_is_paused_in_a_save_holds_up_no_other` in tests/storage/store/test_state_folders.py.
