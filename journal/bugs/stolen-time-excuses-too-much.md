# Stolen time turned failed checks into skips, wrong answers among them

**Found by** the reviewer of the checks, by reading.

**How it showed.** A failed assertion became a skip once 0.2 s had been stolen, summed over all cores and the whole run. On 4 cores for 60 s that is 0.08%.
Some of those assertions were about wrong readings or translations. Random faults asked only for exit code 0, and no test ran tests/audit/copied-region.toml.

**Cause.** The tests read the kernel's count before and after the run, and so did not know when the time went.

**Fix.** `StolenTime` samples the count twenty times a second. A dropout is excused only by what was stolen in the 2 s before it, and a late recovery by the 3 s on either side.
The report gives the run's `start_ns`, so the span is exact to 50 ms. Our first fix widened it by all the time that set-up and report took.
The checks of unmarked pauses and of steps in UTC have no excuse now. Those of a broken envelope and of a freeze in an outage are never skipped either. A frozen agent finds the fault later, so the wrong stretch may be longer by what was stolen within it, and by no more.
The neighbours' delay counts only what was stolen during that fault, and the learned ramp what was stolen as it rose, or from the save on. The firings of two threads span the whole run, so there a stolen millisecond accounts for one tick.

**Not taken.** `assert_held()` for random faults. It asks that every fault landed, and a stall of one exchange in 10,000 for half a second seldom does.

**Test.** `test_stolen_time_counts_only_in_the_span_that_failed` and `test_a_wrong_stretch_may_be_longer_only_by_what_was_stolen_within_it`.
