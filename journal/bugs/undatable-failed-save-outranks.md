# A failed save can outrank a later acknowledged one when the dates do not tell them apart

Found by the tester of the operator's tools, by reading the fix of [acknowledged-save-rolled-back](acknowledged-save-rolled-back.md).

## How it showed

Only in a test of the store. One save was dated a year ahead, and the host's clock was then put right. Three saves failed, the guest's disk was away during the next one, which was acknowledged, and the disk came back. Both copies took the last failed save's values. The bound is not affected.

## Cause

A draft is dated after every record that its agent knows. While the clock is behind those, dates rise by one at each draft, just as versions do. A failed draft of a release before 0.5.0 has no date, and is ranked by its version too.

## Open

The agent that saves cannot see the draft on the absent disk, so only a clock can order the two. Two ways were weighed, and neither was built:

- Date a draft `now + k × period`, with the least `k` that is past all known dates. That keeps the order while the clock stays behind. But once it has caught up, a failed draft with `k = 1` outranks saves for the rest of the period, which today it does not.
- Rank by (the last acknowledged version that the drafter knew, the true date). That covers the clock that was once ahead, but needs another field in the record and the mailboxes.

The test is marked `undatable-failed-save-outranks` in tests/store/histories_test.cpp.
