# A lost region is logged as `found_wrong`, though the readings were right

**Found by** the second tester of the core, beside [a wrong cause](lost-region-blames-the-reference.md) for the same fault.

**How it showed.** A SYNCED guest's region was cut short. The logs then listed the time since the last exchange as `found_wrong`, which is a critical alert. The counter had not moved.

**Cause.** A lost region counts as an alarm. The stretch before any alarm was taken back, and one result served both for the stamps and for the report.
The stamps must be taken back, since the loss may have erased a marker or an alarm. But nothing has been *found* wrong by then.

**Fix.** The stamps lose their bound at once, and the report waits. The last bound [stays in question](withdrawn-bound-is-never-checked.md), and is reported unless exchanges on the new region confirm it.
If the page is lost too while no agent runs, [the next page inherits the question](lost-page-hides-a-wrong-stretch.md).

**Cost.** In an outage, a stretch that was wrong is logged only once the daemon is back, as after any other jump with no marker.

**Option that lost.** Reporting no stretch for a lost region. If the loss did erase an alarm, or the counter jumped unmarked, wrong readings would go unreported.

**Test.** `test_a_lost_region_does_not_call_right_readings_wrong` in tests/clock/page/test_faults_together.py.
`test_a_region_that_is_lost_in_an_outage_is_judged_after_it`, in tests/clock/page/test_questioned_bounds.py, adds an outage, a restart and a true jump.
