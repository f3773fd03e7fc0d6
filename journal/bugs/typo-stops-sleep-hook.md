# A typo in a drop-in stops the sleep hook, so readings after a suspend are SYNCED and wrong

Found by the tester of the operator's tools, on the programs of 0.4.0.

## How it showed

A drop-in with the key `identty` was saved while daemon and agent ran. `--sleep-hook pre` then exited 2, on the host and in the guest, and took no bound away. systemd suspends whatever a hook returns. With the guest stopped and its counter file moved by 3 s in place of the suspend, the first reading was SYNCED and 3.000 s wrong. With the key spelled right it was unbounded. The packaged hook did the same in an emulated VM under systemd. No real suspend was run.

## Cause

Both `run` functions call `parse_settings` before they look at `--sleep-hook` (src/host/main.cpp, src/guest/main.cpp). It throws at any syntax error, unknown key or bad value in any file, though the hook needs only `regions`, `name` and `clock`. `--check-vcpus` goes the same way. The hooks also follow the files and not the running program, so an edit to one of those three keys misleads them until the restart.

## Open

The suggested fix, which is untried: let the hooks skip what they cannot read, and fall back on the default paths; or have the running program leave its paths where the hooks find them.

The test is marked `typo-stops-sleep-hook` in tests/config/test_settings_bugs.py.
