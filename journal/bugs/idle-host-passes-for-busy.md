# After a pause, a guest could take an idle host for a busy one

**Found by** the benchmarks. The fix had gone out with [the longer rounds](../longer-rounds.md#the-slow-recoveries-were-false-alarms), which has the trials, and so had its test.

**How it showed.** After about one pause in five, some guest waited for a margin of 400 ms, and needed 280 to 390 ms to be SYNCED.

**Cause.** The first round after a marker counted as a whole period early. And one gap of 23 ms, which two stalls can make, was taken for a sign of more.

**Fix.** That round adds no jitter, and a first gap counts from 31 ms. The rounds themselves are as long as before.

**Test.** `Entering.AnIdleHostIsNotTakenForABusyOneAfterABadStallOrManyMarkers`.
