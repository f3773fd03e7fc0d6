# A lost region is logged as `found_wrong`, though the readings were right

**Found by** the second tester of the core, beside [a wrong cause](lost-region-blames-the-reference.md) for the same fault.

**How it showed.** A SYNCED guest's region was cut short. The logs then listed the time since the last exchange as `found_wrong`, which is a critical alert. The counter had not moved.

**Cause.** A lost region counts as an alarm. `found_wrong` in src/clock/terms.cpp takes back the stretch before any alarm, and one result serves both for the stamps and for the report.
The stamps must be taken back, since the loss may have erased a marker or an alarm. But nothing has been *found* wrong by then.

**Open.** Neither option has been built.

| option | why not |
|---|---|
| Report no stretch for a lost region | If the loss did erase an alarm, or the counter jumped unmarked, wrong readings would go unreported. That is worse than a needless page |
| Report it unless the first exchanges on the new region agree with the old line | The agent drops its evidence at an alarm, and would have to keep the question across a restart. This is the fix to try |

**Test.** `test_a_lost_region_does_not_call_right_readings_wrong` in tests/clock/test_faults_together.py, which is expected to fail.
