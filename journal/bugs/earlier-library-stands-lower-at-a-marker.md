# At a marker after a long drift, 0.4.0's library reads below this one

**Found by** a tester of [the fix for a long drift](marker-after-long-drift-loses-order.md). Neither 0.4.0 nor the code before that fix shows it.

**Promise.** No reading is earlier than one that any process of the guest took before. An upgrade needs no restart of applications.

**How it shows.** With a steep envelope and no daemon, the bound grew to 136 ms, and the clock drifted 99 ms ahead. The agent ran. At `cotime mark`, an application with 0.4.0's library read 56 to 61 ms below one with this library, in one epoch, for 8 to 13 ms.
That happened in 2 runs of 2. It did not with one library, with no drift, or in the one run that paused the guest first.

**Cause.** `held_at` in src/clock/terms.cpp stands 100 ms past the agent's last round once the bound is over 100 ms. The older library stands at the date plus the bound. They differ whenever the drift is within 100 ms of the bound, and not only beyond 700 ms.

**Open.** A fix to try: apply that rule only where the tie has stopped following the bound, at over 600 ms. Below that the tie alone keeps order.

**Test.** `Drift.LeavesTheClockAtAMarkerWhereAnEarlierLibraryStands`, in tests/clock/alarms_test.cpp, is expected to fail.
