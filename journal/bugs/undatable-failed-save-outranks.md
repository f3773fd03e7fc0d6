# A failed save can outrank a later acknowledged one when the dates do not tell them apart

Found by the tester of the operator's tools, by reading the fix of [acknowledged-save-rolled-back](acknowledged-save-rolled-back.md).

## How it showed

Only in a test of the store. One save was dated a year ahead, and the host's clock was then put right. Three saves failed, the guest's disk was away during the next one, which was acknowledged, and the disk came back. Both copies took the last failed save's values. The bound is not affected.

## Cause

A draft is dated after every record that its agent knows. While the clock is behind those, dates rise by one at each draft, just as versions do. A failed draft of a release before 0.5.0 has no date, and is ranked by its version too.

## Fix

A save is [flushed twice](../calibration-order.md#two-flushes-for-a-save), which needs no clock while one disk stays. The first save on top of an undated record skips a million versions, and so passes the failed saves that an earlier release may have left.

Two ways were weighed and dropped. Dating a draft `now + k × period` lets a failed draft win once the clock has caught up. Ranking by the last acknowledged version and then the true date fails if the clock is set back between the two saves.

The tests are `FailedSaves` and `History.NorDo*` in tests/store/histories_test.cpp. They compare the values, in both copies.

## Open

- A release before 0.5.0 made the failed saves, and no disk in reach has a record of that release: it acknowledged none. Its lone record at version 3 looks the same whether it failed before the save of version 1, or was acknowledged after it, on the way back. Only a gap at every agent's first save, even the very first, would tell the two apart. That is not built. The test is marked `undatable-failed-save-outranks`.
- Both disks are away during a save, and the host's clock is behind their records. Nothing then links the two histories but the clock, so no fix is possible.
