# A slow exchange shields wrong stamps from being taken back

**Found by** the tester of the clients and connectors.

**Promise.** A stamp from a stretch that has since been found wrong converts as unbounded. That stretch goes into the event log, and the runbook has the operator distrust just its timestamps.

**How it showed.** The daemon was killed, the counter jumped by 2 or 3 µs with no marker, and the daemon came back 0.6 s later. Each time, the agent found a contradiction and logged `found_wrong`.
In 18 runs of 22 that stretch was the whole outage. In 4 it was the last 8 ms, and over 500 stamps from the outage still converted as SYNCED: 1.9 to 2.9 µs wrong, with bounds of 140 to 430 ns. A jump of 6 µs never showed it in 8 runs.

**Cause.** The page takes back the entries since `checked_at`, and `Synchronizer::steer` moves that on at any exchange that the evidence accepts. One of up to 100 µs is accepted.
A daemon that has just started answers slowly at first. Such an exchange fits the old bound and the truth alike, so it confirms nothing, yet it ends the stretch that the next round refutes.

A restart with another envelope or other floors has a like effect, at any size of jump. The new agent drops the evidence, so its first exchange contradicts nothing. Stamps stayed SYNCED and 100 ms wrong, and nothing was logged.

**Fix.** A model is flagged as inconclusive if its round's best exchange was over 1 µs wider than the bound before it. The page takes entries back through every such round, to the last exchange that was quick enough.
The flag is in a byte that was padding. A model that withdraws an assumption is also compared with the one before it, and refutes it if the two bounds exclude each other. [That comparison now waits](withdrawn-bound-is-never-checked.md) for an exchange that can decide it.

**Options that lost.**

- Moving `checked_at` only at a quick exchange. The lead at a marker is reckoned from it too, so a slow path would have stood further ahead.
- Taking back every entry whose exchange was wider than the error that was found. A slow wander is found at some 100 ns, which is under any round trip, so the whole history would go.

**Test.** `Unseen.ASlowExchangeDoesNotEndAStretchThatIsThenFoundWrong`, in tests/servo/sync/unseen_test.cpp, and `Stamps.AreNotShieldedByExchangesThatWereTooSlowToConfirmThem`, in tests/clock/page/stamp_test.cpp.
