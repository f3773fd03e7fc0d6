# An identity that returned was told that nothing had been saved

Found by the tester of the operator's tools, on the programs of 0.4.0.

## How it showed

Version 4 was displaced on the guest's disk, and the host's disk was empty. `show` exited 1, and the next save was version 1.

## Cause

The agent looked for its record only among the current ones.

## Fix

Agent and daemon both ask one `Ledger`, which searches all of a region's records.

The test is `History.AnOwnerThatReturnsFindsItsRecordOnItsOwnDisk` in tests/storage/store/histories_test.cpp.
