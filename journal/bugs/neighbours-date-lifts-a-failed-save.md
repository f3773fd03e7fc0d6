# A neighbour's date let a failed save replace an acknowledged one

Found by the tester of the disks, on the programs, with the fix of [undatable-failed-save-outranks](undatable-failed-save-outranks.md).

## How it showed

Two guests shared a state folder and an identity. One saved while the host's clock was an hour ahead, and then a save of the other failed. With the clock put right and that folder away, the other's next save was acknowledged. When the folder came back, the failed save's values replaced it.

## Cause

A draft ranked just above the latest record of its identity in any region. The host tells an agent only of its own region, so the next draft knew nothing of that date.

## Fix

A draft takes its rank and its date from its own region alone. Versions still go on from any.

The test is `History.NorDoThoseBesideANeighbourWhoseDateIsAhead` in tests/storage/store/histories_test.cpp.
