# Under `cotime run`, a second loop with a pulse can stay at half its rate

**Open.** **Found by** the test of drawn programs, where 12 of 2,000 fresh ones showed such a loop.

**How it shows.** A loop with two sleeps in each period skips the deadlines that it has missed, and is not the leader. It overruns each of its first periods. It then goes on skipping for good, and the report calls it a punctual loop of the longer period.

**Cause.** The library takes the longer period for the true one, and gives it a delay that the true period has no room for.

**What was tried.** A shorter pattern now replaces the longer one as soon as it shows, which mended the loops that skip once. Here the delay keeps it from showing.
A loop with one sleep [gets a trial](run-early-overruns-halve-a-loop.md) without its delay. That lasts for three sleeps, and a pattern of unequal steps needs over eight. A longer trial was not built.

**What to do.** Compare the period in the report with the one that you expect. Let the loop do its slow first passes before it begins to count deadlines.

**Test.** `TickChoice.ASecondLoopWithAPulseRegainsItsRateAfterOverrunningAsItStarts` is expected to fail.
