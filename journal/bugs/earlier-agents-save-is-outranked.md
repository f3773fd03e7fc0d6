# A save by 0.4.0's agent is outranked by an older record that it could not see

**Closed in 0.8.0,** which [runs beside no program of 0.4.0](../upgrades-from-0.7.0.md). The test that is named below is gone. What 0.4.0 stored still opens.

Found by a tester of the operator's tools, and repeated by the fixer of the store on the real programs.

## How it showed

| history | what `show` gave at the end |
|---|---|
| This release's agent makes its first save with the daemon down, so that fails. Both programs go back to 0.4.0. A save is acknowledged while the guest's disk is away, and the disk returns | The failed save's values |
| The same with no failed save | The acknowledged ones |
| The same with 0.4.0 throughout | The acknowledged ones after one failed save, and the failed ones after two |
| The guest loses its disk and moves to another host. 0.4.0's agent saves there, and the guest moves back | The record from before the move |

So 0.4.0 has the bug too, but this release's long versions bring it on after one failed save. The bound is not affected, and neither are saves by this release's agent.

A second report, that `show` gave an older record after a move and a lost disk, is the last row, or no bug.
In 505 drawn boots, with each program of either release, it came 19 times, and always after the guest had moved and lost its disk at once. No disk in its reach then has the record.
In the 291 of those boots that were drawn without that pair of faults, it never came.

## Cause

0.4.0 ranks records by version alone, and numbers a save one above the highest that it sees.

## Why no fix can be whole

The save, the number and the merge are all 0.4.0's, and the last row needs no program of this release.
All that this release chooses is which versions it leaves on the disks. Its own saves must [outrank any number of 0.4.0's failed ones](undatable-failed-save-outranks.md), so at some point it must leap ahead.
One disk has that version before the other. If the save ends there, and that disk is away while 0.4.0 saves, the leap wins.

These were weighed on paper, and not built:

| option | verdict |
|---|---|
| Leap at the second flush, not the first | It mends one failed save on the guest's disk, as in 0.4.0. But it breaks a save that fails between the flushes, which is right today, and lets two drafts have one version |
| Keep tentative records where 0.4.0 does not read them | It breaks the same case, and an earlier daemon stores them anyway |
| Let this release's daemon date an earlier agent's drafts | It does nothing once the host has gone back too |

## How it ended

It was not fixed. 0.6.0 offers no way back to 0.4.0, so the first history is no longer one of its own. The others need only programs of 0.4.0, and an upgrade cures them.
Its test, `History.ASaveOfAnEarlierReleaseOutlastsAFailedOneOfThis`, is in tests/storage/store/histories_test.cpp, and is expected to fail.
