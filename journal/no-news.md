# No news is not good news

**The problem.** Testers got a false all-clear from `audit` or `events` in nine ways. Each record of a guest erred only by saying too little, as designed. But four rules above the records turned silence into an answer.

| silence | was taken for | now |
|---|---|---|
| A guest has no log, or its log ends | It was not there | It stays until a line says that it left, and the roll must agree |
| A stretch is unproved, or a line overlaps part of a dropout | No event is missing | `events` starts from `audit`'s verdict |
| A second pass of a time has no ended dropout | The first pass speaks for it | Each pass needs its own proof |
| A line is still open | Its dropout lasted until now | It gets a length only if it was watched to its end |

## The roll

No guest's files can show that another's are missing. So the daemon records how many guests it had in each stretch, and a reader counts the logs that were there then.
That one comparison covers a full disk, a restore that is half done, a power cut, a log that was tidied away, and a guest whose agent never ran. The writes need no order and no flush.

A roll has gaps while no daemon runs, and after a restore. The folder of regions closes most of them: its own date of change proves that nobody has come or gone since. So a plain restart costs nothing.
Its entries are [ordered by the uptime](bugs/second-pass-fills-a-gap-in-the-roll.md), so no step of the system clock can fill a gap.

| option that lost, on paper | why |
|---|---|
| Only write the missing line for a guest's leaving | A guest that came and went after the backup has no log to write it in |
| The tool reads the daemon's backlog, `unlogged` | It helps neither a copy of the state folder nor a restore |
| The roll says only that it was kept, and is written after all the logs | One guest's bad folder would stop it for all. Without a flush, a power cut undoes the order |
| The roll lists names | Up to 4,096 for each change, or else a second format that is listed anew at each rotation. A count fits the record's slot |

Release 0.6.0 kept no roll. Calling all its time unknown would take back every verdict at the upgrade, so its stretches, which have a tag of 0, go by the logs alone. A guest of which it left no trace is still missed there.

## Passes

The record ends with its last look: the boot's id, and when that boot was by the system clock. Only a step moves that date. So the next writer, or a reader in the same boot, finds any step and its size, whoever was dead meanwhile.
The offset to the reference cannot do that. It also falls when a VM is paused, and would have put a day of good time in doubt after a day's save.
Between two boots only a step to before the last look shows.

## What went wrong on the way

- Doubting all of a pass's unwatched time made each guest that had left seem present for ever. Only time that some pass proves is doubted now.
- The daemon looked for restored logs by their dates of modification, which a backup keeps. The drawn test met that in one seed of seven.
- The tester of these fixes found four more. A starting daemon changes the folder of regions itself, so every restart left a gap. The doubt about a step forward stretched its pass over all the time that was skipped.
  A step was charged to guests that had left long before. And a guest that 0.6.0 had lost at a power cut stayed until the upgrade.

**Cost.** One more small write every 4 s, and a `stat` of each log as often. The host's verdict is unknown for a second or so around each coming and going.

**Tests.** tests/storage/events/test_all_clear.py draws the order and the details of 13 faults, and asks both commands in six ways. It counts the tenths of a second that both clear, in three stretches with no fault within 10 s. No part of those may be bad or have a line, nor may any stretch that a guest's audit calls good. It fails on 0.6.0. tests/storage/events/verdict_test.cpp draws claims, and shows that a window with no line is clear just if it is good.
