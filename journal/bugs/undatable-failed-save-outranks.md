# A failed save can outrank a later acknowledged one when the dates do not tell them apart

Found by the tester of the operator's tools, by reading the fix of [acknowledged-save-rolled-back](acknowledged-save-rolled-back.md).

## How it showed

Only in a test of the store. One save was dated a year ahead, and the host's clock was then put right. Three saves failed, the guest's disk was away during the next one, which was acknowledged, and the disk came back. Both copies took the last failed save's values. The bound is not affected.

## Cause

A draft is dated after every record that its agent knows. While the clock is behind those, dates rise by one at each draft, just as versions do. A failed draft of a release before 0.5.0 has no date, and is ranked by its version too.

## Fix

A save is [flushed twice](../calibration-order.md#two-flushes-for-a-save), which needs no clock while one disk stays.

An earlier release passes on nothing of a record's rank but its version. So an agent's first version is the date in milliseconds, or, if that would be no higher than a known one, a million more than that.

Two ways were weighed and dropped. Dating a draft `now + k × period` lets a failed draft win once the clock has caught up. Ranking by the last acknowledged version and then the true date fails if the clock is set back between the two saves.

Three narrower rules for the version fall short:

| Rule | What it misses |
|---|---|
| A gap only on top of an undated record. This was built first | Failed saves of an earlier release that acknowledged none, at first or after the way back |
| A gap at every agent's first save. Weighed on paper | A failed save of this release has the gap too, and an earlier daemon stores it without its date. The next agent's gap then ends at or below it |
| Offer a draft to an earlier daemon only once the guest's disk has it. Weighed on paper | The same with the disks exchanged: the acknowledged record is the undated one |

The cost is that versions have 13 digits, and no longer count saves.

The tests are `FailedSaves`, `UndatedFailedSaves` and `History.NorDo*` in tests/storage/store/histories_test.cpp. They compare the values, in both copies.

## What nothing can order

Two histories that share no disk are linked only by the clock. So if the host's clock is behind their records, no rule can tell which came later when both disks were away during a save.
The same holds with one disk away if an earlier daemon has dropped the mark that a save was unconfirmed: a failed save and an acknowledged one then leave the same bytes.
And while an earlier release's agent makes the saves, [its own numbering decides](earlier-agents-save-is-outranked.md).

## Checks that the new versions had weakened

A reviewer who had not written the fix found these. A new agent's first save now has a higher version even if every record was lost, so "the version did not fall" shows no loss after that save.
The audit and the simulator's judge also excused `started_from` whenever the guest's own disk was harmed, which is just when the host's copy matters. Both now excuse it only if both disks were.
`assert_kept`, the test of the carriers and `NeitherStartWaitsForADisk` now check `started_from` too, and a newcomer must not be shown its predecessor's record.
The planted losses are in `test_a_new_agents_save_hides_no_loss` and `Calibration.OnlyTheLossOfBothCopiesExcusesIt`.
