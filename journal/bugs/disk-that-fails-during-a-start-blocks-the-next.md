# A state disk that begins to fail during a unit's start, or after a refused one, blocks the next

Found by the fixer of the store, by reading the fix of [failed-disk-blocks-a-start-under-systemd](failed-disk-blocks-a-start-under-systemd.md).

## Cause

`ReadWritePaths=` names a link in /run, which is deleted only once the program runs. After a start that failed it stays. If the folder then gives errors, systemd fails each of the unit's commands on that link, also the one that would delete it.

## Open

Nothing has been tried. `ExecStopPost=` could delete the link after a refused start. A disk that fails in mid-start needs that done outside the unit's sandbox, as by an `OnFailure=` unit.

The test is marked `disk-that-fails-during-a-start-blocks-the-next` in tests/packaging/test_unit_bugs.py.
