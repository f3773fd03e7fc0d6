# Two agents with one state folder list each other's dropouts, and write over each other's acknowledged calibration

Found by the tester of the operator's tools, on the programs of 0.4.0.

## How it showed

Guests a and b had one folder, which nothing refuses and the manual does not forbid. Only b was marked, and `cotime events` in a listed that dropout as its own. Then a was restarted with another identity, and a save was acknowledged. The two agents replaced each other's version of a's row about once a second, and b's also erased the displaced record. After a stopped, b's version stayed. When the host's disk then came back empty, `calibration show` said that nothing had been saved. With a folder each, neither happened.

## Cause

The state folder has no lock, and `events.jsonl` and `last-page` name no guest. Each LocalStore loads every region's row and restores any that differs in identity, and writes its own copy of `displaced` over the table (src/storage/store/local_store.cpp, `bring_up_to_date`).

## Fix

Sharing now works. A lock was turned down, since a dead agent on a hung disk would keep it, and since guests that leave `state` at its default share a folder today.

- A sync only adds. Where the disk has every record that an agent knows of a region, the disk says whose the region is.
- A process guest's events carry its name, and `cotime events` lists only those of the agent that it asks. With `--state` it lists the whole log.
- `last-page` lists the last 256 boots of any guest, and each process guest has its own note of failed assumptions.

The tests are in tests/storage/store/test_state_folders.py, and `History.TwoAgentsWithOneFolderDoNotWriteOverEachOther`.
