# A hung state disk held up the daemon's start

Found in the review of the design of 0.4.0 (design-review.md).

## How it showed

With a new folder of regions, the daemon served nothing until its disk answered.

## Cause

The main thread read the last timescale from the disk.

## Fix

Another thread reads it. After a second without an answer a new timescale begins, which is always safe.

The test is `test_both_programs_start_are_killed_and_start_again` in tests/storage/store/test_ailing_disks.py.
