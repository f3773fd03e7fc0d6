# With a short margin, SYNCED took over 3 s after a crash of the daemon

**Found by** the tester of the core, on the programs of 0.4.0.

**How it showed.** With steering limits of 10 and 15 ppm on a full host, 11 recoveries of 42 took over 3 s.

**Cause.** Each outage doubled the wait that keeps a hovering bound from flapping, and each gap between rounds began that wait and the trial again.

**Fix.** An outage clears the wait. On a quick path, a guest waits 2 s at most from its first samples.

**Test.** `ShortMargin.IsSyncedWithinThreeSecondsOfEachCrashOnAHostThatLeavesGaps`, in tests/servo/sync/leads_test.cpp.
