# A typo in a drop-in stops the sleep hook, so readings after a suspend are SYNCED and wrong

Found by the tester of the operator's tools, on the programs of 0.4.0.

## How it showed

A drop-in with the key `identty` was saved while daemon and agent ran. `--sleep-hook pre` then exited 2, on the host and in the guest, and took no bound away. systemd suspends whatever a hook returns. With the guest stopped and its counter file moved by 3 s in place of the suspend, the first reading was SYNCED and 3.000 s wrong. With the key spelled right it was unbounded. The packaged hook did the same in an emulated VM under systemd. No real suspend was run.

## Cause

Both `run` functions call `parse_settings` before they look at `--sleep-hook` (src/daemon/main.cpp, src/agent/main.cpp). It throws at any syntax error, unknown key or bad value in any file, though the hook needs only `regions`, `name` and `clock`. `--check-vcpus` goes the same way. The hooks also follow the files and not the running program, so an edit to one of those three keys misleads them until the restart.

## Fix

A hook applies each file whole if it can, and otherwise each line that makes sense. It does its work, and only then names the mistakes and exits 2. It also looks in /proc for running programs with the same `--config`, and takes their real paths from the files that they have open. Only processes of root, of the caller and of the packaged daemon's user count.

A note of the paths was turned down: the daemon can write only to folders that the settings name, and to /dev/shm, where any user could put one first. So if the very line with the path is wrong and the program is not running either, the hook has only the default path.

The guest's hook now also raises its marker if the page has been deleted, if its notice cannot be written, or if the agent answers with an error.

## Tests

`test_the_sleep_hook_takes_the_bound_away_despite_a_typo` and `test_the_sleep_hook_finds_a_running_program_whose_paths_were_edited_since`, in tests/common/config/test_mistakes.py.
