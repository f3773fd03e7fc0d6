# The doctor says `healthy`, and `calibration show` says that the guest's copy is `ok`, while the state disk hangs

Found by the tester of the operator's tools, on the programs of 0.4.0.

## How it showed

The agent's state folder was on a frozen ext4 file system, and the guest was marked so that events waited too. `calibration save` timed out after 40 s. The doctor's verdict was then `healthy`, `guest_copy` was `ok`, and `shortfalls` was empty, so no alert would fire. A full disk gave a warning within seconds.

## Cause

The shortfalls `calibration` and `event_log` are noted only when a write returns (`log_change` in src/storage/store/local_store.cpp, `finish_batch` in src/monitor/event_writer.cpp). Nothing watches how long one has been under way.

## Fix

The main thread of each program notes the shortfall `calibration` or `event_log` once a piece of disk work has taken 5 s, and `show` then calls that copy `failing`.

The tests are in tests/storage/store/test_state_folders.py and test_ailing_disks.py.
