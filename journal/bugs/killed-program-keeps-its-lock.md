# A program that was killed while its state disk hung kept its lock from its successor

Found by the tester of the operator's tools, on the programs of 0.4.0.

## How it showed

With the disk frozen, 12 starts of 12 in 6 s were refused, naming the dead process.

## Cause

A thread that waits for a frozen disk outlives SIGKILL, and it shared the table of descriptors that holds the locks and sockets.

## Fix

Every thread that touches a state disk first takes an empty table of its own (`close_range` with `CLOSE_RANGE_UNSHARE`, from Linux 5.9). What is left is [frozen-disk-hides-a-crash-from-systemd](frozen-disk-hides-a-crash-from-systemd.md).

The first version handed each look at the files to the disk thread and back. An idle agent's background threads then woke 5.3 times a second and the daemon's 17, over their limits of 2 and 12. Now the disk thread repeats the look by itself, and the agent's looks at files that have not changed lately every 2.5 s, where it was every second.

The test is `test_both_programs_start_are_killed_and_start_again` in tests/storage/store/test_ailing_disks.py.
