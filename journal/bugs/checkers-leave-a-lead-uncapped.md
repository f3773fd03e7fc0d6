# Both checkers passed a lead of any size in two cases, and a known miss counted as held

**Found by** a reviewer of the checks, by reading.

**How it showed.** The simulator set no limit on the lead after a marker if the reading before it had no bound. Under an undated leap, both checkers excused any lead, however small the leap.
`report.json` said `held` of a promise that the table called a known miss. The audit said nothing where it could not judge the herd or the rounds' spread.

**Cause.** An unbounded reading was taken to say nothing about the lead, though the checker knows its true error. The excuse for a leap asked only whether there had been one.

**Fix.** The lead may be the earlier lead, plus the undated leaps, plus 1 s. A promise has `known_misses`, and is not `held` with any. The audit counts `not_judged`.

**Tests.** `Readings.AWideBoundAllowsLittleMoreThanOnePercentAndNeverASecond`, `Readings.AfterADatedMarkerTheClockDoesNotRunAheadOfTheHost`, `Report.AKnownMissFailsNoRunButHasNotHeld`,
`test_an_undated_leap_excuses_no_more_than_itself_and_a_second` and `test_what_a_run_could_not_judge_is_counted`.
