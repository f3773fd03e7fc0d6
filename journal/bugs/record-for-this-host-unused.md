# A guest that returned to a host started from nothing, though that host held its record

Found by the tester of the operator's tools, on the programs of 0.4.0.

## How it showed

The guest's disk came back empty once while it was on host B. Back on A, `started_from` was 0, with A's record among the displaced ones on A's disk.

## Cause

A receipt carried one record, the newest from any host, and nothing repaired displaced records.

## Fix

Offers and receipts also carry the newest record that was measured on the present host, and both disks merge it.

The test is `History.TheRecordForThisHostIsRepairedFromEitherDisk` in tests/storage/store/histories_test.cpp.
