# Two agents with one state folder list each other's dropouts, and write over each other's acknowledged calibration

Found by the tester of the operator's tools, on the programs of 0.4.0.

## How it showed

Guests a and b had one folder, which nothing refuses and the manual does not forbid. Only b was marked, and `cotime events` in a listed that dropout as its own. Then a was restarted with another identity, and a save was acknowledged. The two agents replaced each other's version of a's row about once a second, and b's also erased the displaced record. After a stopped, b's version stayed. When the host's disk then came back empty, `calibration show` said that nothing had been saved. With a folder each, neither happened.

## Cause

The state folder has no lock, and `events.jsonl` and `last-page` name no guest. Each LocalStore loads every region's row and restores any that differs in identity, and writes its own copy of `displaced` over the table (src/store/local_store.cpp, `bring_up_to_date`).

## Open

The suggested fix, which is untried: lock the state folder without waiting for its disk, and report a second user as a shortfall; or give a process guest a subfolder with its name. An agent should restore only its own region's row.

The test is marked `agents-share-a-state-folder` in tests/store/test_restore_bugs.py.
