# A guest that is paused in a save holds up every guest that shares its state folder

Found by the tester of the disks, on the fix of [agents-erase-each-others-records](agents-erase-each-others-records.md).

## How it showed

Two guests that are processes had one state folder, as they do by default. One was stopped a few milliseconds into a save. The other's `calibration save` then timed out after 40 s, `show` called its copy `failing`, and the doctor said to make room on the disk. With the first guest stopped while idle, the save took 0.1 s. docs/calibration.md says that no guest can hold up other guests' saves.

## Cause

`Database::take_turn` waits for `calibration.lock` with no limit, and a stopped agent keeps it. An agent also takes the lock to read the store after any neighbour's save. Without that lock, SQLite's own would make the save fail sooner.

## Open

A database for each guest's name needs no turns. It must still read the shared one that earlier releases wrote.

The test is marked `paused-guest-holds-up-a-shared-folder` in tests/store/test_state_folders.py.
