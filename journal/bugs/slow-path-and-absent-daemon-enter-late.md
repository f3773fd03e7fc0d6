# On a slow path, a daemon that is often away keeps SYNCED from lasting

**Found by** the tracer of the herd check, in virtual time, with `--random-paths` and `--random-faults` together. No test had combined them. Release 0.4.0 shows it too.

**How it showed.** Cut down, seed 7004 of fleet.toml is a slow path and a daemon that loses a third of its time, in gaps of 10 to 300 ms. With 700 and 500 ns of hidden delay, 101 of 804 recoveries took over 3 s, and up to 5 s or more. With 569 and 350 ns, none did. Readings are honest meanwhile.
The other seeds were not cut down.

**Cause.** The bound is about 770 ns, so the margin is about as long as the daemon's longer gaps. Each gap that outlasts it starts the [trial](../../docs/internals/synchronization.md#the-policy) again, or ends SYNCED if the guest has just entered.

**What was tried.** Ending the trial after 2 s on any path with a margin of 200 ms, as on a quick one. Guests then enter and drop out again.

| | now | with that rule |
|---|---|---|
| late recoveries on that path, 100 hosts | 101 | 149 |
| dropouts there | 158 | 218 |
| late recoveries on 24 hosts with drawn paths and faults, of 12,700 | 64 | 57 |

It was undone. [Other such rules](lucky-path-enters-late.md) failed in the same way.

[Longer rounds](../longer-rounds.md) change nothing, since this path is steady: 40 hosts have 51 late recoveries and 59 dropouts either way. A trial of one second in pieces leaves 45.
Entering whenever 1 µs is proved leaves none that the checker calls late, with 1,251 dropouts. By our reckoning the margin here never reaches 300 ms, so no rule can ride out the longest gaps.

**Fix.** A silence says nothing against the path. So it [no longer starts the trial again](../entering-in-time.md), and a guest that loses SYNCED in one enters again at its next good round.
200 hosts have 6 late recoveries of 1,600, where they had 184.

**Open.** The checker counts a recovery only if SYNCED then lasts for a second, and the daemon's longest gaps can forbid that. A guest that enters whenever its bound allows still has 2 late ones.

**Cost.** Those hosts have 588 dropouts, where they had 246. The worst guest's time outside SYNCED fell from 4.8 to 3.1 s.

**Tests.** `Lock.SilencesThatOutlastTheMarginDoNotStartTheTrialAgain`. `test_a_slow_path_is_synced_within_3_s_though_the_daemon_is_often_away`, in tests/sim/virtual/test_fleet.py, is expected to fail, and allows one late recovery in 150 on 500 hosts.

**A test that rested on luck.** It used to demand that 20 hosts have none. But one host in a hundred has one by chance, so any change that shifts the draws failed it one time in five.
[A retry after one missed round](shortest-margins-wait-for-a-gap.md) did so. On 5,000 other hosts, 99 of 40,000 recoveries were late with that change, and 95 without. The same change hid [the lucky entry](lucky-guest-enters-too-soon.md) on its one seed, so that test has 12 more hosts now.
