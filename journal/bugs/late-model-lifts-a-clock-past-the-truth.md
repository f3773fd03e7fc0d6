# After a pause, a late model lifted the clock past the truth

**Found by** a tester, on release 0.5.0: in scenarios/ferrowind-shared.toml on two overloaded cores, one guest overshot by 11.5 µs, 82 ms after a resume. It showed in one run of two, and not in virtual time.

**How we looked.** That run left no trace, and we could not repeat it. The same guests with 24 pauses in a run, on two cores beside 3 to 8 busy loops, gave no overshoot in 3,500 recoveries, nor in 1,500 on release 0.5.0. Some of the former had stalls in a tenth of their exchanges.
The size was the clue. A recovering clock stays 10 µs short of its edge, and the edge is about 1 µs from the truth. So the clock had been put at the *upper* edge from below.
That needs an agent that takes the clock to be ahead. In virtual time we gave it real leads, by a second pause 12 to 40 ms after the first, and stalled its publications. Then 190 hosts of 3,600 overshot, by 11 ns to 1.2 ms past the limit.

**Causes.** A trace of each round showed two. In both, the clock stands or slews back after a marker, and is still ahead when the agent steers. The truth passes it before the model is published.

1. A clock that is inside the proof, or within 10 µs of its upper edge, aims at its own time. The page took its last stair up to that aim, which was above the truth. It dropped only models that aimed *below* the clock. With a quick exchange, that overshoot is at most about 11 µs.
2. The agent remembered that the clock was ahead, unless the clock [still stood](standing-clock-overshoots.md) at the next round. One that was slewing back did not stand. If the next proof was wide, the clock was moved to its upper edge.

Release 0.5.0 could also [see a lead that was not there](held-up-agent-steps-ahead.md), and that leads into the first cause with no second pause. So that is the likeliest history of the tester's run, but it is an inference.

**Fix.** The page brings such a model down to the clock, and widens its bound by as much. The agent remembers a lead only from a round in which the clock had a bound.

| change | hosts of 3,600 that overshot |
|---|---|
| none | 190 |
| the page's | 9 |
| and the agent's | 0 |

| turned down, without a trial | why |
|---|---|
| Drop every model that has passed the clock | A standing clock is always a little passed. While exchanges are slow it is inside each proof, and would never get a bound |
| Aim a standing clock at the lower edge | One that is truly ahead then overshoots downwards |
| Let it run free for a round first | A free clock pays back its lead, so the truth passes it all the same |

**Wrong guesses.** A wrong known frequency, since 11.5 µs in 82 ms are 140 ppm: a settled frequency only ever moves towards the truth. Overload alone: its leads are microseconds, and are gone before the agent wakes.

**What a wider search then found.** We drew 60 mixes of stalls, gaps, kills and up to three pauses in a row, and ran each on 60 hosts in virtual time. None of these was changed.

- Of the 3,600 hosts, [25 overshot](young-clock-overshoots-in-stalls.md), by up to 24 µs. We traced one, of 456 ns. Its clock happened to be right, inside a proof of ±75 µs, and drifted through the truth in 100 ms of stalled exchanges. We thought that no clock could have known where zero was, but it had come there from behind.
- With a vmclock marker alone, a jump back [loses order](jump-back-without-a-date.md), as is known.
- In 30 mixes the checker found a clock [further ahead at a marker](wide-bound-stands-further-ahead.md) than it allows. In the three that we counted, it does so as often without this fix. In each of three traces, the pause came while the bound was still over a millisecond.
  The page allows 1% of the time since its tie, which lies a bound before the last reading. The checker allows 1.1% of the time since that reading. So a short pause can exceed it by up to 1% of the bound: 2 and 17 µs in two traces.
  In the third, a second marker followed. The checker then withdraws its whole allowance for that marker, and reported 10.8 ms, of which about 30 µs were the excess. Such a clock has no bound, keeps order, and is within what [the manual](../../docs/internals/clock-page.md#order-across-a-jump) says.
  The usual drawn faults showed it on none of 3,000 hosts. We left the limit as it is, since a ceiling on the page will replace the tie.

**Tests.** `StandingClock.IsNotLiftedPastTheTruthByALateModel` and `StandingClock.ThatWasJustAheadStaysBehindOnceTheTruthHasPassedIt`, in tests/servo/sync/recovery_test.cpp. The second overshoots by up to 8.8 µs with neither change, and by 3 ms with the page's alone.
`test_a_late_model_after_a_pause_with_a_lead_causes_no_overshoot`, in tests/sim/virtual/test_fleet.py, has the pauses and stalls.
