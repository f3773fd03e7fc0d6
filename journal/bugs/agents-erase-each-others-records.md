# Agents that share a state folder could erase each other's records

Found by the tester of the operator's tools, by reading.

## How it showed

Four stores saved into one new folder at once. Saves failed, and records that had been flushed and read back were gone afterwards.

## Cause

A sync reads on one connection and writes on another, and SQLite's lock ends with each. A store that had read an empty folder removed the file before its first write. One that had read the displaced records wrote its own list over them.

## Fix

A sync holds `calibration.lock` from its read to its read-back. The file has mode 0600, since any user could lock the folder itself.

The test is `StoresThatShareAFolderKeepEachOthersRecords` in tests/storage/store/local_store_test.cpp.
