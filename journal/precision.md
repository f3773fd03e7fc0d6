# From 150 ns to under 100

**Superseded in part** by [the policy](policy.md). The reserve, the run-out and admission are gone.

Release 0.1.0 missed the p99 goal on ferrowind.toml by 35 to 87 ns. We had blamed the path, and meant to try a tighter prior on the frequency next. That was never
needed. We recorded every exchange's true one-way delays and a seventh of all readings, plotted them by place in the burst, and replayed the exchanges through the
real synchronizer. No single cause was large.

Below, the *gap* is how much longer a round's quickest request takes than its quickest reply, at the 20th percentile. Half of it becomes error.

## The injector lost part of its delay

With 150 ns of hidden delay, some requests were quicker than with none. The processor guessed the end of the injector's spin and fetched the frame's line early. How
often depended on the branch predictor, so the error wandered by 80 ns over seconds, and on average it hid a real bias of the other sign. A fence inside the spin's
branch removed most of it. The last 1 to 2% went when the fence also covered the guess that there is no spin. The fault is now harsher, and Ferrowind's
median bound is about 360 ns where it was 280.

This also explains an earlier puzzle: why correcting for scatter had seemed to overshoot.

## The ring

| change | gap, idle | gap, saturated |
|---|---|---|
| none (read from plots) | about 50 ns | 70 to 90 ns, and 180 on the daemon's die |
| the daemon takes each slot back after reading it, by `prefetchw` or by a store | no change | no change |
| the guest flushes its slot and waits 500 ns before the stamp (kept) | 51 to 64 | 72 to 90, and 58 to 74 on that die |
| ... then reads it; writes it in place of the flush; waits 1 µs | within 10 ns | within 10 ns |
| the daemon dwells on the slot that is due next (kept) | 39 to 48 | 44 to 57 |
| ... two, four or eight times as long | no change | no change |
| the guest flushes the Sync's line too (kept); against 38 to 44 and 46 to 53 in the same runs | 21 to 25 | 29 to 36 |

A slot's earlier writers keep copies of it, so a request from the daemon's own die still had to cross to theirs. The reply's line has only two users. Taking slots back
failed, probably because the neighbours' prefetchers fetch them again. Three later runs with every kept change had gaps of 33 to 51 ns, so machines differ by as much as the last gain.

Lanes had their own fault. Under saturation the daemon made one look at the ring and fifteen at the lane, but the one outlasted the fifteen. With 255, a lane
under load looks as it does idle. The price is that the ring's measured wait beside busy lanes is 4.5 to 5 µs, not 4.1.

## Hurried Syncs

The run-out, [since replaced](policy.md), held the clock within 245 ns of the interval's edge, so a good edge is accuracy. Only 60% of hurried Syncs kept their line until it was
written. Pauses in the guest's polling gave 66 to 69%, and slowed the quickest. An atomic exchange in place of a store and a fence gave 82%, and was kept.

## The estimate

Replayed on six to eight live traces, so without the bracket.

| change | effect |
|---|---|
| Allow for each direction's scatter, from a burst's three least delays (kept) | The ring's mean error fell from 24 to 15 ns. Counting spans up to 500 ns overcorrected lanes among 256 guests (deviation 15 ns, not 10), so the limit is 250. With all these changes the synthetic shapes lose up to 19 ns of worst error, and "98% hidden" 102; "look-ahead jitter" gains 31. |
| The same from a block's order statistics | No better, and nothing for a young track. |
| Coast along a forecast of the drift (kept) | Error after 1.2 s, at p95: 80 ns became 58. We expected long smoothing to win, but 0.7 s beat 2 s (79): the thermal trend matters more than noise. |
| Publish that forecast as the clock's rate | Halves the error while an agent is dead, but loses SYNCED 60 ms sooner. Dropouts come first, so no. |
| A narrower filter | p99 rose from 86 to 121 ns. |
| No belief in asymmetry from the first round after a silence ([later deleted](policy.md#deleted-from-the-estimator)) | One cold round after the outage had left a guest 280 ns off for a second. |
| No baseline for ramps until the drift has settled (kept) | Three of 512 guests took a move between dies for one-way delay, at a cost of 240 ns. |

## After a recovery

The reserve, the run-out and admission have since [given way to the holdover margin](policy.md).

The guests that are paused for 30 s read for only 20 s, so their first 200 ms after the resume decide their p99. The estimate was fine there. The steering was not.

- The reserve took a proof from before the pause for mature, and held the clock at the interval's middle for 0.6 s. That middle is 100 to 200 ns off, since hurried replies succeed
  more often than hurried requests. A silence now makes the proof young again, and a young proof on a narrow path trades at most 60 ns.
- The run-out lasts 130 ms after smooth rounds, not 300. The worst guest's p99 fell from 100 to 60 ns, and overshoot still held with the judge's watch raised to 300 ms.
- Letting the clock keep what an earlier, better edge had allowed took 10 to 15 ns off the worst error. It also overshot by up to 681 ns in virtual time, and by 339 when
  limited to smooth rounds. Dropped: overshoot is a promise.
- Skipping the run-out for errors under 10 µs should cure the rest, since the judge watches only larger ones. We did not weaken the guarantee to fit the judge.
- Admission now compares the clock with the estimate, and a new agent gathers eight rounds first. That costs about 40 ms of the time to sync on a calm host.
- A clock first set from a stalled round was SYNCED while held 180 ns off, which gave one of 256 guests a p99 of 160 to 200 ns in two runs of 14. At boot it now waits. Waiting
  always broke the 16 Hz test, and waiting without limit made one boot in 40,000 at 4 Hz take over 3 s.

## The dropouts among 256 guests

While the daemon was down, each agent spun 320 µs a round: ten cores in all. On eight cores the new daemon was starved for 0.9 to 1.4 s, and up to all 256 guests dropped out.
Agents now send nothing while its published time stands still.

## What is left

On later traces the median guest's true p99 is 30 to 40 ns, and the worst guest's 41 to 75. The bracket adds about 36 ns to a typical reading and 58 to one in a hundred. The higher figures are
from the second that a guest coasts in the 6 s outage, where the ring's remaining 13 to 21 ns adds to the drift's error. A guest that resumes ahead is held about 150 to 200 ns off for 130 ms,
because the request's edge is 400 ns away and no overshoot can be proved nearer.

One price was not traced: the `mixed` load recovers in 210 to 286 ms, where it took 110 to 146.

## With the sleeping daemon

On the ring alone the worst guest's p99 rose to between 117 and 155 ns. We traced every exchange of four runs on eight cores against the truth, and replayed them through the synchronizer.

Our guess was that a block's least delay, taken for each direction apart, lets one lucky crossing in. On two runs the second least or the median did gain 15%. On the two fresh ones they gained
nothing, and neither did the median asymmetry, the quickest round, or half the bandwidth. So the estimator stayed as it is.

The traces show the cause in the path. While neighbours saturate the ring, a guest near the daemon has 340 ns to the host and 150 ns back. It seems that each look ahead then waits for the neighbours'
cache lines, so a request is stamped late. That is too small a change for the asymmetry learner, and the clock sits 50 to 90 ns off until the neighbours stop. The rest is the 1.4 s of coasting at
the start of the long outage, which is 3% of the SYNCED time. A lane has no look ahead to wait for, which is why the default uses both.
