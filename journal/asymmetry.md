# Learning asymmetry

**Superseded in part** by its own section [The midpoint less the estimate](#the-midpoint-less-the-estimate). The learner of the sections before that is gone.

Hidden delay of 4 µs in one direction puts any midpoint estimate 2 µs off. No exchange can reveal that, but its arrival can
be seen: the round trip rises, and against the oscillator's recent course one direction has stood still.

The learner of 0.2.0 and 0.3.0 did that for steps and ramps alike. The first sections tell its story, and its code is in `experiments/asymmetry/ramp_learner`.
[The last section](#the-midpoint-less-the-estimate) says what replaced it.

## The first version believed too much

It looked into every change of the round trip above 50 ns, and followed the steadier direction. On the peers' model it was
superb: 8 ns through the square wave, and 31 ns through 20 s ramps. Live, on the Ferrowind scenario, the worst guest's p99 was
191 to 455 ns. Recording the true delays showed why. The real path is even to about 30 ns, but both directions drop by 200 ns
whenever two processes share a die, for anything from one round to seconds. Blocks that straddled such a move, and lucky samples,
started beliefs that then stuck.

Worst p99 over recorded guests, replayed in virtual time (a plain Kalman filter gave 40 and 50):

| version | with lanes | ring |
|---|---|---|
| threshold 150 ns, baselines up to 2.2 s old | 201 | 227 |
| one block starts a belief only above 600 ns; smaller changes must show twice | 211 | 232 |
| baselines only after 8 calm blocks; abrupt changes must be much clearer than ramps | 45 | 49 |

The wrong guess was that the threshold was the trouble. It was the baselines: one taken just after a move carries a track
that the move has disturbed. Two false beliefs remained in five more recorded runs (p99 up to 141 ns). Demanding a larger abrupt
change removed them and also lost fast ramps (2,068 ns on a rough 5 s ramp), so the demand now applies only once the change has
stopped.

The demands for calm blocks and to show twice were [later deleted](policy.md#deleted-from-the-estimator), when switching them off no longer changed anything.

## What it cannot do

A ramp is judged by extrapolating a track from before it began. Thermal wander of 30 ppb/s spoils that by about 100 ns in 2 s.
So a one-way ramp of 50 ns/s is not learned (510 ns of error on 1,000), and a ramp of 50 ns/s in both directions can be taken
for a one-way one (514 ns). We kept the second failure to have ramps from 100 ns/s, since a one-way ramp is the plant's case.
With one exchange a round, a ramp of 200 ns/s is missed too. So is [nearly any ramp](policy.md#faults-that-only-a-large-sample-or-a-live-run-showed) while the round trip keeps jumping.

The extrapolation uses the recent slope of the drift. Freezing that slope while the round trip moves seemed
safer and was worse: 491 ns against 54 on a 20 s ramp.

## Accuracy against dropouts

A correct belief puts the target near one edge of the interval, and the bound is the distance to the other. The fleet
simulation found guests stuck in HOLDOVER under 720 ns of one-way delay, where the interval's middle would have been SYNCED.
Dropouts come first, so the target now yields towards the middle while the path can prove 1 µs. On a ramp to 4 µs that raises
the worst error from 8 to 668 ns, all of it within the bound and before HOLDOVER. A step to 4 µs now [pays the same](policy.md#the-price-of-staying-synced).

## Beliefs that began after a pause

In two of two later live runs on the ring, one guest kept a false belief of about 250 ns, for 2 s and for 19 s. Both began in the first
rounds after a silence, when 24 guests wake together and the track is young. They lasted because a belief was limited by the excess over the *least*
round trip ever seen, and a guest that has once shared the daemon's die has seen one 400 ns shorter than usual. A belief now also ends when the round trip is back at its
usual level. `SlowRoundsAfterAPauseLeaveNoBelief` fails at its first pause without that rule.

## The midpoint less the estimate

The ramp learner watched the round trip. On real machines that jumps by about 400 ns several times a second, in both directions alike, so live it learned one ramp in 18. Its tests had no such jumps.
The distance from a round's midpoint to the estimate does not see them at all. So the new learner takes that distance as the asymmetry whenever it is large, and the round trip only limits it.
One rule serves both kinds of oscillator. The line of a shared one does not follow a ramp, so there a ramp is learned. The filter of an own one does, so there only a step is.

`build/experiments/compare_asymmetry 5000 experiments/line_fit/recorded/*.txt` replays the delays of 72 live guests through the whole synchronizer, in virtual time. It lays 300 to 700 ns of one-way delay
over them, as a step or as a ramp of 100 to 1,000 ns/s. We tuned on seed 1, on the same recordings. Each cell is a guest's p90 error in ns: the median, 90th percentile and worst of 120 draws.

| oscillator | learner | as recorded | a step | a ramp | only at first | a ramp, then a reboot |
|---|---|---|---|---|---|---|
| own | ramp learner | 36, 53, 107 | 96, 277, 386 | 226, 350, 392 | 36, 51, 104 | 230, 346, 376 |
| | now | 35, 51, 107 | 48, 192, 385 | 268, 352, 461 | 34, 51, 103 | 269, 347, 425 |
| shared, 128 Hz | ramp learner | 23, 35, 103 | 42, 237, 465 | 127, 290, 485 | 45, 87, 114 | 228, 339, 371 |
| | now | 23, 37, 103 | 26, 94, 408 | 37, 162, 401 | 45, 93, 251 | 62, 218, 304 |
| shared, `auto` | ramp learner | 21, 38, 102 | 51, 203, 430 | 109, 249, 397 | 61, 108, 173 | 235, 324, 377 |
| | now | 21, 38, 102 | 25, 95, 321 | 40, 163, 394 | 61, 110, 258 | 82, 220, 347 |

So on live delays the ramp learner gains 40 ns at the median on an own oscillator's ramp, and nothing at the 90th percentile. It loses more than that on steps, and most on a shared oscillator.
So an own oscillator now learns no ramps. The price of the new one is in "only at first". Now and then a line that began on a dirty path takes the clean
rounds for lopsided, and stays as wrong as it was.

On smooth made-up paths the old learner was far better on an own oscillator: 14 ns against 2,060 on a ramp to 4 µs in 5 s, and 8 against 1,030 on stairs of 250 ns. It was far worse on a ramp in both directions,
with 514 against 8. All of those errors lie within the bound.

What we tried on the way:

| | result |
|---|---|
| the median of five blocks, in place of the quickest of three | as good on the recordings, but it believed jitter: on 120 drawn paths with shared oscillators, 27 guests were over 100 ns worse than with 0.3.0 and 10 better. Now it is about even |
| the least of each direction over five blocks | a block that straddles a move looks lopsided; the 90th percentile after a reboot doubled |
| a threshold from the steadier direction's jitter, as before | the median p99 on drawn shared paths went from 231 to 287 ns. The midpoint has the noisier direction's jitter |
| learning only if the round trip has risen since the estimate last fitted, moves aside | it cured "only at first", but took a ramp's own rise for moves, and missed about as many ramps. It needed three more rules, so it went |
| no learning after the estimate has been shown wrong, until it fits again | no gain |
| learning from a young estimate | false beliefs of 230 ns after a pause, and an overshoot of 264 ns. So it waits for 32 blocks |
| a threshold of 75 ns, or 60 | ramps gain a little, and "only at first" loses more |
| weighing a block by how unlike its neighbours it is, and nothing else | with 98% of exchanges delayed, the rare clean block counted least: p99 330 ns, against 64. A block is now never doubted by more than its round trip's excess |

The table was taken before one last change: a stored value no longer follows the young line closely, which took it from -292 to -466 ns in one live guest. On seed 1, that brought the 90th percentile after a reboot from 149 to 112 ns
at 128 Hz, and from 183 to 139 on `auto`.

Live, in `cases/learned-ramp.toml`, guests learned 267 to 341 ns of the 300. In six runs, their worst error after the reboot, at the far end of the bracket, was 85 to 184 ns at 128 Hz. On `auto` it was
under 200 ns for ten guests of twelve, and 206 and 424 ns for the others. We did not trace the 424.

## With responders that take turns

The live ramp test then failed in five runs of seven, and one guest of about 120 lost a learned step of 2 µs in `hidden-asymmetry.toml`. Traces of each block showed three causes.

| cause | change | guests over 200 ns after the reboot |
|---|---|---|
| The scenario's reboot came at second 12, in a race with the second automatic save | it comes at 14 | 7 of 120 |
| A young line strayed, and the stored value followed it though the round trip had not changed. And a value just over half the round trip was dropped whole | a stored value changes only with the round trip, and such a value is clamped | 4 of 120 |
| The round trip now flips between 170 and 600 ns, as near and far responders take turns. Each direction's jitter counted that, which raised the least believable asymmetry to 245 ns | the jitter of the difference counts, if it is less | 1 of 240, at 234 ns |

No guest of 192 has lost the step since. We did not trace that loss, so the clamp is only its likely cure.

## Judging by an earlier line

The live ramp test still failed in about one run of ten. We recorded every exchange of 1,150 live guests, on five machines, and replayed them through the synchronizer. That showed two causes.

- **A round trip of -350 ns.** In its third round, a young proof's frequency was so far off that a stalled round looked quicker than any real one. It took nearly all the weight, and tilted the line by 130 ns a second
  for good. A round's exchanges are now aged by the proved frequency.
- **The ramp bent the line before it was learned.** That cost the median guest 60 ns. It cost far more if the guest first ran near the daemon during the ramp, since those quick rounds outweigh seconds of slow ones.
  The bent line then drifted towards the midpoints, and the learned value followed it down to nothing.

So the path is now judged by an earlier line, and the fit goes back to that line when an asymmetry is found. The table gives the error after the reboot, in ns: the median, the 99th percentile, and the guests over 200.
There were 575 guests of each kind. Both rows have the first cure. We chose on these same recordings.

| | 128 Hz, worst reading | `auto`, median reading |
|---|---|---|
| the present line | 95, 193, 4 | 99, 241, 22 |
| **the line when the path was last clean, or a fifth to a third of its age ago** | 61, 150, 1 | 76, 165, 4 |

The five that remain ran while a compiler started on their cores. None of the 512 on other machines was over 143 ns.

| also tried | result |
|---|---|
| judging by the present line, and only going back | most of the gain, but a line that bends fast hides the ramp altogether |
| a line from a third to a half of its age ago | young lines are too uncertain: 6 of 167 over 200 ns, against 1 |
| no fresh start at a clean block | "only at first" went from 50 to 142 ns at the median |
| the earlier line only while the round trip is higher than it was then, or only if it is well determined, or over 3 s old | each takes back a part of the price below, for more state or another constant |
| flatter weights in the fit; smoothing the learned value | no gain |
| clamping a value that exceeds half the round trip, and never dropping it | an own oscillator with 2% of clean samples went from under 200 to 303 ns |

It has a price, since going back also throws away rounds that would have corrected a wrong line. On 400 draws of `compare_asymmetry`, at 128 Hz, as median, 90th and 99th percentile:

| | as recorded | a step | a ramp | only at first | a ramp, then a reboot |
|---|---|---|---|---|---|
| the present line | 24, 38, 59 | 27, 87, 191 | 38, 140, 367 | 55, 105, 258 | 61, 125, 232 |
| the earlier line | 25, 38, 129 | 29, 103, 256 | 30, 97, 305 | 58, 199, 325 | 53, 106, 225 |

We took it because a ramp under load is the plant's case, and a guest that boots on a lopsided path is not. All of these errors lie within the bound.
