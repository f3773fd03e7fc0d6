# A counter that goes back with no dated marker puts handles out of order

**Found by** the independent check.

**How it showed.** The counter goes back under no marker, an undated one, or one that is written over. A handle then reads below another's earlier reading. With a running daemon and a stop of over 10 ms, the dip is twice the bound at most.

**Cause.** Readers leave no record that others can see.

**Open.** Each handle keeps its own order. No fix is possible between handles: see [unseen-counters.md](../unseen-counters.md).

**Test.** `Unseen.AJumpBackWithNoDateKeepsOrder` and `Unseen.TheHostsTimeLeavesNoDipAfterAJumpBack`, in tests/sync/unseen_test.cpp, are expected to fail.

**Narrowed by the [ceiling](../ceiling.md).** Members keep order under a marker with no date. With no marker at all, the ceiling shows any jump that leaves its quantum, so under 65.5 µs is left. Closing that takes a shared write at every read, which cost 7 to 8 times `clock_gettime` with four threads. An observer leaves no record, as before. `Unseen.AJumpBackWithNoMarkerCostsOrderAQuantumAtMost` is expected to fail.
