# Under `cotime run`, a second loop that overran as it started could stay at half its rate

**Found by** the developer who ran the case of [the starved servo thread](run-fast-thread-starves-others.md) again, on a busy machine.

**How it showed.** In one run of three, a 1 ms thread below one of 250 µs fired 401 times in 800 ms. It skips the deadlines that have passed.
The test forces the same. That this was the cause in that run is inferred.

**Cause.** Two overruns at its start give two equal steps of 2 ms, so it locks as a loop of that period. It follows the faster loop, and so [finds itself late](run-second-loop-finds-itself-late.md) by up to 2 ms.
If that is over 1 ms it skips every other deadline, which confirms the wrong period for good. The delay came with [one clock](../one-clock-for-a-run.md), after 0.6.0.

**Fix.** A loop that locks with under half of its period to spare, twice running, has a doubtful period. When its work first takes under half, it fires three times with no delay. That is enough for a faster loop to show its steps. If it overruns again meanwhile, the trial is repeated, twice at most. A light period after a firing with no delay ends the doubt.
One firing with no delay was built first. It gave two single steps, and then the loop was halved again.
The cost: a second loop that starts busy and then gets lighter is off the schedule for one to nine ticks in all. By reading, one that overruns through all three trials might still be taken for a slower loop. Twelve patterns of up to 40 rounds of overruns, four times each, did not show that.
At first the trial counted as a lack of room, so that one light tick of a heavy loop stepped the clock. A tester found that, and `heavy_but_once` shows it.

**Elsewhere.** A leader has no delay, and a timerfd names its period. A loop that has locked slows down only if it skips deadlines that have not passed.

**Test.** `test_a_second_loop_that_overruns_as_it_starts_regains_its_rate`, in tests/library/run/test_sleeping_loops.py, asks for eight single steps in a row.
