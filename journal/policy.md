# A policy that fits on a page

**Superseded in part** by [entering with no fixed wait](entering.md), [entering in time](entering-in-time.md) and [the stated rate](stated-rate.md), which changed the rules of entry. [Spot checks](spot-checks.md) added a sixth rule.

## The problem

Release 0.2.0 decided when to be SYNCED by three mechanisms, with 42 constants between them: admission, approach and the reserve. Nearly each constant answered one scenario
that had once failed, and several served a recovery target of 100 ms. That made ferrowind.toml better and other loads worse. Drawn paths showed it: the guest entered SYNCED on
a proof too young to keep it.

The new policy has one quantity, the holdover margin, and [five rules](../docs/internals/synchronization.md#the-policy). In virtual time, on 500 drawn paths of 4 guests and 25 s (seeds from 200,000):

| | hosts with a broken promise | with an avoidable dropout | dropouts | worst guest outside SYNCED, mean | recovery, median / p90 / worst | worst error, median |
|---|---|---|---|---|---|---|
| 0.2.0's policy, in the new simulator | 11 | 148 | 3,982 | 4.43 s | 396 / 865 / 5,966 ms | 397 ns |
| the margin | 0 | 0 | 1,383 | 5.20 s | 502 / 1,459 / 1,981 ms | 273 ns |

Dropouts come first, so we pay in time outside SYNCED. On a quick path recovery takes 140 to 230 ms, where it took about 90.

## What is gone

| mechanism | with its thresholds |
|---|---|
| admission | three sizes of demand, the patience that wore them down after 55 and 90 ms, classes of wide and half-wide paths, nearness to the estimate and to the aim, waits for first rounds and for a new agent |
| approach | the run-out of 130 or 300 ms within 245 ns of an edge, far and long slews, the trust in an estimate |
| the reserve | young and mature proofs, the trade of 60 ns on a narrow path, giving up after 900 ms, the doubted share |
| the `smooth` flag | rounds that agreed, and the boot's patience |
| in the estimator | [ten special cases](#deleted-from-the-estimator) |

| lines / named constants | 0.2.0 | now |
|---|---|---|
| the policy; before, admission, approach, the reserve and their round | 432 / 43 | 483 / 14 |
| all of `src/servo/sync` | 2,177 / 119 | 2,703 / 85 |
| the timing path: that, `src/servo/rounds`, both timing loops, the exchanger, the server and their schedules | 3,677 / 168 | 4,245 / 117 |

So there are far fewer thresholds, but no fewer lines. About 500 of the new ones are new work: the shared oscillator, failed assumptions and epochs.

## Each mechanism, switched off

    experiments/policies/compare.py --seed 200000 --load paths:500:paths --load ferrowind:2

The same 500 paths. The product has no broken promise, no avoidable dropout, about 1,380 dropouts and a median worst error of about 270 ns. A row gives only what changed.
"Worse, better" counts the guests, of 2,000, whose worst error moved by over 100 ns. Named shapes are those of `experiments/estimators`, with their p99 in ns.
Every row also fails at least one unit test. Most rows were run before the last fixes below.

| without | what gets worse |
|---|---|
| **the policy** | |
| the lock margin of 200 ms | 20 hosts avoidable; 1,664 dropouts. But 2.6 s outside, and recovery in 185 ms |
| the trial for slow paths | 56 hosts break the 3 s |
| the least margin of 50 ms | 1,390 dropouts; a daemon preempted for 45 ms costs one |
| the discount by useful rounds | 5 avoidable; 1,623 dropouts |
| ... starting afresh after a silence | 14 avoidable dropouts in 400 hosts of random faults |
| ... and 100 ns of room for a margin that rests on luck | 14 of 12,000 shared paths avoidable, not 2 |
| the doubling hold-down | 1,386 dropouts; a path that fails again and again flaps |
| ... and its end after 30 good seconds | a later recovery waits out the old hold-down |
| added rounds | 14 broken, 42 avoidable |
| ... those beyond 128 a second | 1 broken, 10 avoidable |
| ... the limit of no herd at any rate, in place of halving the guest's period | 1 avoidable |
| ... sparing a young proof | every resume runs at four times the rate, to gain 14 ms |
| hurried exchanges | 6 broken; 9.0 s outside; recovery in 1,017 ms. Errors are smaller, since only the quicker paths are SYNCED |
| the near edge | 74 broken |
| ... leaving it after 3 s | a clock that cannot be SYNCED stays half a round trip off |
| settling for 100 ms | 61 worse, 4 better |
| ... again after a silence | 76 worse, 6 better; ferrowind.toml's worst error doubles |
| ... holding the clock through the silence | an overshoot of 6 µs |
| ... not counting stalled rounds, and not following a young frequency | overshoots; at one boot, of 364 µs |
| making for the middle | 153 avoidable; 2,865 dropouts |
| ... from the estimate, and not from near the middle | ferrowind.toml's p99 goes from 31 to 59 ns |
| never bringing the end forward | 480 break `synced_until` |
| ... even when a publication is late | 1 in 15,000 does |
| **the proof** | |
| the tightest limits of each stretch as its past sample | 5 avoidable |
| **the estimate** | |
| blocks | 546 worse, 9 better |
| ... that start small | 91 worse, 30 better; the recorded ring 36 to 333 |
| ... and span no silence | ferrowind.toml's worst error in 14 hosts goes from 131 to 265 ns |
| less weight for a wide block | 309 worse, 6 better |
| ... for jitter | 39 worse, 2 better |
| ... for thin rounds | nothing here; more error when rounds lose most of their exchanges |
| outliers | 1 worse and 48 better; but 98% hidden 85 to 258, and a dirty start is slow to heal |
| confining the frequency to the proof | 28 worse, 0 better; 98% hidden 85 to 328 |
| delay variation | ferrowind.toml's p99 goes from 31 to 35 ns |
| the holdover prediction | ... and to 47 ns |
| **asymmetry** | |
| learning it at all | 460 worse, 14 better; a step of 4,000 goes from 14 to 2,010 |
| ramps | ramp 5 s 14 to 2,063. But an even ramp goes from 514 to 8 |
| ... judged only from a level round trip | ramp 20 s 54 to 3,835: the wrong direction |
| ... or from a time when one direction was followed | swell 57 to 1,088 |
| ... with the oscillator's drift | ramp 20 s 54 to 2,010 |
| ... and a settled frequency | stairs 8 to 149 |
| more doubt of abrupt changes, and of old ones | migrating often 49 to 118, and to 139 |
| ... abrupt by rate, not by size | at 8 rounds a second, half the ramps of 230 ns/s are missed |
| a threshold that grows with jitter | 2 worse and 22 better; but migrating often 49 to 92 |
| the usual round trip | migrating often 49 to 310 |
| steps that leave the round trip as it was | a delay that changes direction can leave the clock 4 µs off |
| fading | a stale stored value stays |
| keeping a stored value through cold rounds | it is lost within a second of the boot |

### Deleted from the estimator

Two went first: the second least delay of a block (73 worse, 8 better than the least), and a rule for a young estimate's wide rounds. Then these eight. None
failed a test when it was switched off.

| | worse, better without it (seeds from 1) |
|---|---|
| a path of their own for stalled rounds. It could also run the clock backwards when the host lied | 0, 0 |
| small blocks again after a silence | 1, 17 |
| doubting the frequency after two outliers | 0, 0 |
| no asymmetry from the first round after a silence | 0, 1 |
| baselines only after eight calm blocks | 0, 3 |
| a ramp must show twice | 1, 0 |
| the baseline from which the ramp went most of the way | 0, 0 |
| less weight for a block far wider than the proof | 13, 1; but no gain on the hard scenarios, and we could write no test for it |

One at a time is not enough. Confining the frequency and doubting it each covered for the other, so one had to stay. And we cut too much: with the rule for silences went the clearing of a
half-filled block, which only a larger sample of ferrowind.toml missed.

## The edge of what can be kept

Any threshold admits some path that only just passes it. With a round trip near 1.7 µs and microseconds of jitter the margin swings between 50 and 180 ms, passes its trial in a lucky second, and then touches zero.
That happened on 4 of 10,000 paths. We tried these on the 3,126 slowest and most jittery of 15,000 more:

| | hosts with an avoidable dropout | that break the 3 s | dropouts with no outage | outside SYNCED, mean |
|---|---|---|---|---|
| as it was | 3 | 0 | 186 | 12.1 s |
| the trial asks for 1.6 times as much | 0 | 4 | 139 | 13.2 s |
| ... twice as much | 0 | 10 | 130 | 13.8 s |
| the trial starts again when the margin falls to 0.4 of its peak | 2 | 0 | 171 | 12.3 s |
| ... to half | 0 | 2 | 140 | 13.0 s |
| hasten as far as the promise of no herd allows, at any rate (kept) | 1 | 0 | 149 | 12.0 s |

A stricter trial only trades a dropout for a broken promise. More samples gain on every count. The table leaves out one host that had the late publication below.

Fresh seeds then showed what was left:

| | hosts | avoidable dropouts | broken promises |
|---|---|---|---|
| drawn paths, own oscillator | 6,000 | 1 | 1: SYNCED 3.12 s after its boot |
| ... shared, at drawn rates | 6,000 | 9 | 0 |
| ... shared, on `auto` | 6,000 | 8 | 0 |
| random faults for 10 minutes, 24 guests | 402 | 1 | 0 |

On a shared oscillator the bound grows so slowly that a lucky sample gives a margin of 200 ms with only 50 ns of room, and a sixteenth of that passed the trial. Counting only the margin beyond 100 ns of room cured
all 15 paths, but kept an own oscillator out for 11 s on one of 4,000 new ones. So a lucky margin now merely needs 100 ns of room, which an own oscillator's always has. That cured 12 of the 14 shared paths.
Two more sets of 2,000 paths (seeds from 800,000 and 900,000) then had no avoidable dropout and no broken promise, on any of the three kinds.
400 more hosts of random faults (seeds from 1,000,000) broke no promise, and had 1 avoidable dropout in 50,498: seed 1000396 entered too soon.

The rate is still not zero. Drawn paths 1260880987 (own), 1410208608 and 3383768965 (shared) enter too soon, and 1260881366 takes its 3.12 s. On path 700082, and under random faults with seed 3867186335, SYNCED ends
within about 20 ms of the daemon's return, though the new exchanges proved it. We did not find out why.

Live, `hard/slow-path.toml` is on the edge itself, since the machine adds its own round trip. Three runs had 2, 1 and 0 avoidable dropouts, and the worst guest was outside SYNCED for most of the minute.
Guests entered with as little as 45 ns of room, which is 50 ms of margin, and a real round trip wanders by more than twice that. Virtual time cannot show this, since its paths are steady.
So entering now needs 60 ns of room throughout the trial. Live, 16 guests on three cores for a minute:

| room to enter | avoidable dropouts, in each run | all dropouts |
|---|---|---|
| any | 4, 1 | 62, 59 |
| 70 ns | 0 | 0: the machine was slower, and no guest could be SYNCED |
| 75 ns | 0, 0, 0 | 49, 29, 20 |
| 90 ns | 0 | 3, and hardly any time SYNCED. A steady round trip of 1.8 µs then takes 4 s to enter |

It costs steady round trips between 1.87 and 1.91 µs their SYNCED, and still admits a path that only just passes. In virtual time that same scenario has about 73 ns of room.
Its worst guest of nine hosts is outside SYNCED for 4.7 s with no such rule, 5.6 s at 60 ns, 9.3 s at 70 and 19 s at 75. At 70, a resume on a steady path of that width also took 3.3 s.
So it is 60, for which there is little live evidence.

## The price of staying SYNCED

When 4 µs are hidden on every path, one edge of the interval stays and the other recedes. The estimate stays right, to about 10 ns. But the bound is the distance to the far edge, so after about a second the clock must
either leave SYNCED or leave the estimate. In the middle it stays SYNCED for up to 3.2 s, and ends about 700 ns off, within its bound. In HOLDOVER it goes back to the estimate.

| | 0.2.0 | now |
|---|---|---|
| worst error under that square wave; the best tuned peer has 106 ns, and no bound | 9 ns | 696 ns |
| the unit tests' limit for the 2.5 s before that dropout | 150 ns | 700 ns |
| their limit for SYNCED after a step of 20 ppm, which now widens the envelope | 300 ms | 1,500 ms |
| ... and after a boot on a reference steered by 5 ppm | 1 s | 1.5 s |
| HOLDOVER in `hidden-asymmetry.toml`, which expects it by second 23 | met | by 23.2: a miss |

Staying on the estimate doubles the dropouts on drawn paths, and gives 153 of 500 hosts an avoidable one. An axis stops at a dropout and not at 700 ns, so we chose the middle.

## Faults that only a large sample or a live run showed

- **A late publication** started from where the old clock model had got to. That gap counts as error, and ended SYNCED 3.8 ms before the promised time. The page now keeps the old model.
- **After a long silence** the clock went to the coasting estimate, which lay on the other side of the truth. **At a boot** it took a frequency of 1% from two stalled exchanges. Both broke one rule: move only as the proof forces.
- **Holding the clock through a silence** began a new clock model at the clock's own value in every round. That value is a whole nanosecond, so the clock lost half of one 128 times a second: 1,768 ns in the model's
  30 s of silence, where it had lost 252. The benchmark showed it, since its median over seeds was too steady for noise. A round without samples now keeps the model, as a dead agent does, and the figure is 239 ns.
- **A path that went bad during an outage** was entered on the useful rounds from before it.
- **A stored asymmetry** was tied to the first round's round trip, which is cold. The unit tests had no cold rounds.
- **Ramps are mostly not learned live.** On our machines the round trip jumps by about 400 ns several times a second, in both directions alike. The learner watches the round trip, so those jumps hide a ramp of 200 to 300 ns/s,
  and refute a stored value. In three runs of `cases/learned-ramp.toml` on own oscillators, 1 of 18 guests had learned it, and with 0.2.0 none was within 180 ns. The error is then half the delay, within the bound.
  A learner that watched the difference between the two directions would not see the jumps. It was not built.

## Wrong guesses

- That statistics could prevent overshoot. Going to the estimate once its variance was small overshot by 539 ns, and with thin rounds counting for less by 747. Rounds that are all late agree with each other. Only the proof's near edge is safe.
- That most dropouts under random faults were the policy's. Nearly all come when the daemon or the agent has been dead for over 1.6 s, which is as long as an own oscillator's envelope allows.
- That no avoidable dropout in 2,000 paths would mean none. At 4 in 10,000, half of all such runs show none.

## The rules in full, at 96a5feb

For the approach from the near edge:

- A clock that is proved to be over 1 µs off goes to that edge. It stays there until SYNCED is within reach, or for 3 s. So does one that stands or runs free after a marker, however little it is behind.
- It runs at that edge's frequency only if that is within 100 ppm of the one that was last measured, since any round may be the last for hours. Until then it keeps the measured one, and stays 10 µs short of the edge.
- If no frequency has been measured yet, as in a boot, a clock that is behind always runs at its edge's. One that is ahead takes the measured frequency to be at least 100 ppm above nominal, as far as the proof allows.
- Any other clock moves only as far as the proof forces it to. That holds through an outage, and until the estimate can be trusted.
- After a boot or a marker, the estimate is trusted as soon as the guest has the margin to enter SYNCED. On a clean lane that takes about 90 ms.
- Evidence that is over 400 ms old may owe its margin to the time before an outage. The estimate then needs new rounds that lie 100 ms apart and did not stall. If they are too slow for SYNCED, there must be 12 of them.
- Until the twelfth round, a clock goes at most 200 ns in from its edge.

For entering SYNCED:

| the guest has | it enters SYNCED |
|---|---|
| had all its rounds on time | at once if its margin is 400 ms, less the time since its first samples, and at least 200 ms |
| been kept waiting: a round has come 16 ms late, or the spans between rounds vary by over 2 ms on average, even from before a pause | at once if its margin is 400 ms plus half its longest gap between rounds. Otherwise as in the next row |
| a shorter margin, as on a slow path | once that margin has held for a second. From 2.5 to 3 s after the first samples, two seconds in pieces will do |
| a bound that is within 60 ns of 1 µs, or a margin under 12.5 ms | not yet |
| a bound over 500 ns, and a margin under 50 ms | not yet. A short wait of the daemon for a core would use that up |
| a wider envelope than the default, or a steered reference, that keeps its margin under 50 ms | once that margin has outlasted every gap between its rounds for a second, or for two in pieces as above. It needs only the 60 ns of room, and drops out whenever a round is later than its margin |

A gap from before a pause or a dropout counts too, if it came twice. It counts for at most 400 ms, and fades in 32 times its length.
A new agent in a dense crowd may wait for all its neighbours' starts. So in the first 400 ms of its rounds it needs 7.8 ms for each guest on a core that they may spin on, up to 1 s.

A margin that rests on a few lucky exchanges is *discounted*. If only one round in ten is fast enough to keep the bound, we count a tenth of the margin.
We count at least a sixteenth, unless the bound is within 100 ns of 1 µs.

A bound that hovers near 1 µs could make the status flap. So each time that SYNCED is lost from a short margin, the guest waits twice as long before it enters again. The wait is from 0.2 to 1.6 s, and an outage clears it.
A guest with a bound of 500 ns or less waits 2 s at most in all, counted from its first samples.
