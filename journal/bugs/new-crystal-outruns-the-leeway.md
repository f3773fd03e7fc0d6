# After a move to another crystal, a clock overshot while it waited for its second round

**Found by** a tester, in virtual time. **Fixed.**

**How it showed.** Guests resume on a counter that is 45 ppm faster, on a host that keeps their agents waiting for up to 300 ms. On 14 of 40 hosts a clock passed the truth, by up to several µs. Its bound stayed true.

**Cause.** It looked like [the drift through a wide proof](clock-drifts-through-a-wide-proof.md), since the bound was 3 ms wide at the crossing. A trace of each round showed that it was not.
The first round after the marker was a good one. It proved the offset to 300 ns, and the clock to be 50 µs behind. So the agent knew the side, and only the frequency was unknown.
The clock went to 10 µs under the lower edge, and ran on at the frequency from before the move. [That leeway](first-round-leaves-the-clock-fast.md) was made for 100 ppm and 100 ms. At 45 ppm it lasted 220 ms, and the next exchange came later.

**Fix.** A clock that is behind runs at the lowest frequency that the proof and the declared envelope allow, and one that is ahead at the highest. Then no silence, however long, lets the truth pass it.
The leeway and its two constants are gone. A counter that is known to be beyond its envelope gets that much again on each side.

That uncovered a second case. A clock that stands a few µs ahead may have lost its lead by the time that its model is published. The page kept such a model level with the clock, and its high rate then carried the clock through the truth from below, by 150 µs in `StandingClock.ThatWasJustAheadStaysBehindOnceTheTruthHasPassedIt`.
The page now drops a model whose lead is lost. The clock has no bound for one more round, which finds it behind. A model for a clock inside its proof is still kept, so slow exchanges still give a bound.

| turned down, without a trial | why |
|---|---|
| A longer leeway at the old frequency | Any leeway is used up by some silence. One of 1 ms would also have to be slewed away in every recovery |
| The proved edge's own frequency | It is 1% off after one round. A lead then grows by 0.6 s a minute, which is the bug that the leeway was made for |
| The old frequency, less 100 ppm | Two crystals within the default envelope may be 1,000 ppm apart |

**What it costs.** If exchanges stop just after the first round of a recovery, the clock drifts away by 500 ppm, plus or minus the counter's own error: 15 ms in 30 s. Its bound is then 300 ms. It used to stay within 1 ms if the frequency had not changed.
No steering has both. The agent cannot tell a counter that has kept its rate from one at the envelope's edge, and a clock that stays on its side of the second is that far from the first.

A clock that is behind catches up in 20 ms. One that was ahead pays its lead back in twice its length, so it [misses the 3 s](long-outage-in-a-recovery-enters-late.md) if that outage lasts for about 45 minutes, or 23 on a counter at the envelope's other edge. That took 2 hours or more before.
It needs a clock that is still ahead at its first exchange, and an outage that begins before the next round.

The same seeds ran on 0.7.0 and on the fix, in virtual time. None had a part in choosing it. The new figures include [the longer trial](lucky-guest-enters-too-soon.md).

| hosts | | readings that overshot | dropouts | recoveries over 3 s | mean of each host's worst SYNCED error |
|---|---|---|---|---|---|
| 100 of the tester's scenario | 0.7.0 | 1,224 | 116 | 0 | 81.4 ns |
| | the fix | 0 | 116 | 0 | 81.4 ns |
| 1,000 with drawn paths | 0.7.0 | 0 | 3,175 | 0 | 321.4 ns |
| | the fix | 0 | 3,166 | 0 | 321.6 ns |
| 500 with drawn paths and faults | 0.7.0 | 0 | 2,423 | 7 | 325.4 ns |
| | the fix | 0 | 2,405 | 7 | 325.3 ns |
| 400 with drawn faults | both | 0 | 937 | 0 | 91.6 ns |

The worst error of all hosts was the same in each pair. On 1,200 other drawn paths, this fix by itself changed neither the dropouts, the error nor the time outside SYNCED.

**Tests.** `Holdover.AfterTheFirstRoundOfARecoveryNeverOvershootsWhateverTheNewFrequency`, and `test_a_move_to_another_crystal_and_a_host_with_long_gaps_causes_no_overshoot` in tests/sim/virtual/test_fleet.py.
`Holdover.AfterTheFirstRoundOfARecoveryStraysOnlyToTheEdgeOfTheEnvelope` holds the cost.
