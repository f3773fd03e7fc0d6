# `events` listed lines for time that was proved good

**Found by** a second reader, who noted that tests/storage/events/test_all_clear.py passed over some lines, and by that test once it was strict.

| a line | was listed | now |
|---|---|---|
| after lost ones | for all the time since the line before them | only if part of that time, in the period, is not good |
| of a guest's own dropout | until the next SYNCED was logged, up to 0.9 s late | until the record's next SYNCED |
| of a guest that was found gone by a clock that had been set back | for all of that guest's stay | not for a period that is good throughout |

**Cause.** The list went by the lines' dates alone, and not by the record. No all-clear rests on the change, since the exit code goes by the verdict.

**Tests.** Both tests named `LostLinesAreOfNoTimeThatIsProvedGood`, and `ADropoutIsNotListedForTheWaitOfItsLastLine`. The drawn test now asks `events` about each good stretch of each guest.
