# An acknowledged save was replaced on both disks by an older one that had failed

Found by the tester of the operator's tools, on the programs of 0.4.0.

## How it showed

Saves failed while the daemon was down. The guest's disk was then empty for one boot, in which version 2 (+41.6 ppm) was acknowledged. When the disk came back old, both copies took the failed version 4 (+37.5 ppm), in 3 runs of 3.

## Cause

Each failed save took a version on one disk, those numbers were given out again while that disk was away, and copies were ranked by version alone.

## Fix

Records carry the date of their draft, and are ranked by that. See [calibration-order.md](../calibration-order.md).

The test is `History.FailedSavesDoNotOutrankOneThatWasAcknowledgedWhileTheirDiskWasAway` in tests/storage/store/histories_test.cpp.
