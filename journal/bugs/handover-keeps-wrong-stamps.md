# Wrong stamps keep their bound if a freeze is found while a lost page is replaced

**Found by** the tester of the core, on the programs of 0.4.0.

**How it showed.** Guests at `sync_hz = 1` had an unmarked freeze of 100 µs, took a stamp, lost their page, and had an unmarked freeze of 50 ms. In 4 of 24, the stamp still converted as SYNCED, with a bound of about 140 ns, and no stretch was counted as wrong.
With the page left alone, all of 48 stamps were unbounded.

**Cause.** If the agent's main thread wakes before its timing thread, `Writer::hand_over` accounts for the disruption. It never calls `retract`.

**Fix.** `hand_over` retracts the entries before it copies the history. The timing thread logs the stretch at its next check.

**Test.** `test_a_freeze_that_is_found_at_a_handover_takes_the_bound_from_wrong_stamps` in tests/clock/page/test_faults_together.py.
`Damage.AFreezeThatAHandoverFindsTakesTheBoundFromEarlierStamps` shows it without a race.
