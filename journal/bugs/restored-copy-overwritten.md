# A newer copy that was restored under a running agent was replaced by the agent's older one

Found by the tester of the operator's tools, on the programs of 0.4.0.

## How it showed

Version 6 was restored. Three seconds later the disk held version 2, and versions went on from there.

## Cause

The agent's newest record was written at every sync, with no look at what it replaced.

## Fix

The agent's record goes through the same merge as any other. See [calibration-order.md](../calibration-order.md).

The test is `History.ANewerCopyThatIsRestoredInMidRunWins` in tests/storage/store/histories_test.cpp.
