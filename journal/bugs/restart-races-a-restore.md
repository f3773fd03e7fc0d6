# A failing disk stopped a packaged program, and a restore raced its restart

Found by the tester of the operator's tools, by reading the fix of [packaged-state-folder-cannot-be-restored](packaged-state-folder-cannot-be-restored.md).

## How it showed

With a state folder on which every call failed, the agent stopped itself. After `mv` of the folder it stopped too, and systemd made a new one, so `cp -a backup FOLDER` put the backup inside that and restored nothing. The test had hidden this with `mkdir -p`.

## Cause

Any error of `stat` counted as a folder that was gone, and the restart came at once.

## Fix

Only "no such file" counts. A folder that was moved is waited for, however long. The restart comes once the new folder, or the absence of a deleted one, has lasted 2 s. Whoever deletes the folder and is slower than that needs `cp -aT`, as with a program that is not packaged; the manual gives that command.

The tests are in tests/storage/store/test_ailing_disks.py and tests/packaging/test_unit_bugs.py, which waits 15 s again.
