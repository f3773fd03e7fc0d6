# A state folder that hung got a healthy agent killed, and held up the next one's start

Found by the tester of the operator's tools, on the programs of 0.4.0.

## How it showed

With a silent FUSE mount over the folder, the watchdog killed the agent, and 25 of 40 readings in 10 s were not SYNCED. With the disk frozen, 24 of 28 readings after a restart were not.

## Cause

The main thread, which the watchdog watches, read, wrote and looked for `last-page`, and looked at the calibration's files at every tick.

## Fix

`DiskNote` and `DiskThread` do all that on threads that have no other work. At the start the agent waits a second for `last-page`. Without an answer the clock counts as having been set in this boot, which costs only an epoch of its own.

The tests are in tests/storage/store/test_ailing_disks.py.
