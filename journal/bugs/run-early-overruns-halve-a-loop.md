# Under `cotime run`, a second loop that overruns as it starts may stay at half its rate

**Found by** the developer who ran the case of [the starved servo thread](run-fast-thread-starves-others.md) again, on a busy machine.

**How it shows.** In one run of three, a 1 ms thread below one of 250 µs fired 401 times in 800 ms. It skips the deadlines that have passed.
The test forces the same. That this was the cause in that run is inferred.

**Cause.** Two overruns at its start give two equal steps of 2 ms, so it locks as a loop of that period. It follows the faster loop, and so [finds itself late](run-second-loop-finds-itself-late.md) by up to 2 ms.
If that is over 1 ms it skips every other deadline, which confirms the wrong period for good. The delay came with [one clock](../one-clock-for-a-run.md), after 0.6.0.

**Open.** ATTEMPT

**Test.** `test_a_second_loop_that_overruns_as_it_starts_regains_its_rate`, in tests/run/test_open_bugs.py, is expected to fail.
