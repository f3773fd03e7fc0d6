# A jump that nobody announces leaves readings SYNCED and wrong

**Found by** the simulator.

**How it showed.** The counter freezes, jumps or changes its rate with no marker. Readings are outside their bound until exchanges show it. docs/reference/promises.md has the times.

**Cause.** Nothing that a reader can see has changed.

**A limit,** stated in docs/reference/promises.md. No fix is possible: see [unseen-counters.md](../unseen-counters.md).

**Test.** `Unseen.AJumpWithNoMarkerEndsSyncedAtOnce`, in tests/sync/unseen_test.cpp, is expected to fail.
