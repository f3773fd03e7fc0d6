# A jump that nobody announces leaves readings SYNCED and wrong

**Found by** the simulator.

**How it showed.** The counter freezes, jumps or changes its rate with no marker. Readings are outside their bound until exchanges show it. docs/reference/promises.md has the times.

**Cause.** Nothing that a reader can see has changed.

**A limit,** stated in docs/reference/promises.md. No fix is possible: see [unseen-counters.md](../unseen-counters.md).

**Test.** `Unseen.AJumpWithNoMarkerEndsSyncedAtOnce`, in tests/servo/sync/unseen_test.cpp, is expected to fail.
It also asserts the manual's limits: wrong by no more than the jump, for at most 9 ms.

**Nothing is left to try.** The proof leaves only the length open, which is the time between rounds. [Twice the rate](own-oscillator-is-wrong-for-longer.md) was measured, and did not shorten the worst case on a full host. `sync_hz` sets it.
