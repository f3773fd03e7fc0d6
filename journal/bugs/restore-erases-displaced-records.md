# Restoring a state folder under a running program erased the backup's displaced records

Found by the tester of the operator's tools, on the programs of 0.4.0.

## How it showed

Three seconds after the restore the table was empty, and back on the first host `started_from` was 0.

## Cause

A sync wrote the table from memory alone.

## Fix

A sync merges the disk with memory, and only adds. See [calibration-order.md](../calibration-order.md).

The test is `History.ARestoreInMidRunKeepsTheBackupsDisplacedRecords` in tests/storage/store/histories_test.cpp.
