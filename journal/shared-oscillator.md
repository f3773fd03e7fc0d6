# A shared oscillator

## Problem

On a real host the guests and the reference count the same crystal, and 0.2.0 assumed that they wander apart. With the daemon dead a guest left
SYNCED after 1.5 s, and after three minutes claimed 1.7 ms where it was 2 µs off. It also ran 128 rounds a second to follow a line that does not move.

## The proof

| option | for | against |
|---|---|---|
| The exact set of possible lines, as a polygon clipped by each exchange | loses nothing | a second kind of proof, with its own rounding and a size to cap |
| The existing proof, given an envelope of zero | one piece of code | keeps a box around the polygon, and only 32 past samples |

We thought through the polygon and did not build it, because the box already meets the limit that no proof can pass: with a best round trip of 400 ns it rides out
twice the time that it has exchanged (`tests/servo/sync/shared_oscillator_test.cpp`, at 8 and 128 rounds a second). One change was needed. Past samples had been
at most 400 ms apart, a constant chosen for the default envelope. The spacing now follows from the envelope, as sqrt(2 x width / drift), and so has no limit
when there is no drift. Each sample is then a quarter further from the start than the last, and 32 of them span a ratio of 1,262.

Both proofs run side by side. The own one costs little, and it is needed anyway for the bound after `max_unchecked_s`.

## The estimate

The own oscillator's filter forgets in under a second, and then leans on the asymmetry learner when a path turns lopsided. With one line for all time there is a simpler rule:
fit the line to every round, and give a round less weight the slower it was. The weight is (1 + round trip / 100 ns) to the power -p.

`build/experiments/compare_line_fits 50000`, in virtual time: the worst error in ns, as the median and 90th percentile of 200 drawn paths that were not used
for choosing. Each is calm for 20 s, and then gains up to 4 µs of hidden delay in one direction or both, at 20 ns/s to 160 µs/s.

| estimate | calm | congested |
|---|---|---|
| the own oscillator's filter | 10, 45 | 753, 1,077 |
| plain least squares, p = 0 | 4, 22 | 2,066, 2,677 |
| p = 2, which is weighting by variance | 4, 16 | 911, 2,481 |
| p = 4 | 3, 11 | 22, 420 |
| **p = 5** | 3, 10 | 7, 102 |
| p = 8 | 3, 9 | 3, 17 |
| p = 12 | 2, 7 | 3, 11 |

The textbook weight, p = 2, was the first guess and is poor. It treats a slow round's error as noise, but a congested path's error has one sign and lasts, so enough slow rounds
outvote the clean ones.

The second guess was p = 8, from this table, and it failed live: on `ferrowind-shared.toml` the worst guest had a p99 of 183 to 351 ns, where an own oscillator had 85. We suspected rare rounds that
were quick in one direction. Traces of every exchange against the truth showed two other causes, and the model has neither.

- Real round trips have two levels, about 300 and 700 ns, and a guest stays at one for seconds; it seems to depend on how near the daemon it runs. Both are even. At p = 8 a slower round counts for 1/256,
  so a tenth of a second of quick rounds fixed the slope, and the line ran off at 100 ns a second.
- At 8 rounds a second the asymmetry learner now and then believes 400 ns or more for a round or two. In a quick round, that bent the line for five seconds. A round now counts as slower by twice
  the asymmetry that it was given, so a stored one still works on a path that is always lopsided.

So we chose again on recorded rounds, with drawn congestion laid over them, and report on three later recordings: `build/experiments/compare_recorded_fits experiments/line_fit/recorded/*.txt`.
Each cell is a guest's worst error in ns, as the median, 90th and 99th percentile. About 30 ns is the path's own lopsidedness.

| weight | as recorded | congested later, for as long as it was calm | lopsided at first, from 3 s after that ends |
|---|---|---|---|
| p = 2 | 46, 59, 70 | 152, 350, 503 | 78, 171, 268 |
| p = 4 | 45, 58, 65 | 49, 135, 228 | 55, 113, 156 |
| **p = 5** | 44, 63, 72 | 40, 103, 185 | 46, 98, 143 |
| p = 6 | 44, 63, 84 | 35, 82, 163 | 42, 93, 133 |
| p = 8 | 46, 74, 122 | 30, 69, 135 | 41, 84, 128 |
| p = 2, and less the further from the line | 44, 59, 70 | 29, 58, 95 | 239, 619, 9,379 |

The robust fit wins the first two columns, and we nearly took it. The third column was added when a steeper variant locked on to a wrong line: it rejects the clean rounds that would correct it.
Blaming whichever side had the slower exchanges cured most of that, for two more constants and a worse tail than p = 5. On the recordings that we chose by, weighting rounds by the time that they stand for,
clamping a gentle fit to a steep one, and regressing on the round trip as chrony does, were each no better than a plain power. Live, p = 5 gave a p99 of 87 ns in two runs.

A weight that depends on the round trip's excess over the best one seen looked more natural. It needs every old round reweighed when a better one comes, so the rounds would have to be
kept. A power of the round trip itself needs five sums.

The asymmetry learner still runs, and its value is added to each round before the fit. That is how a stored asymmetry is used after a reboot on a path that is still lopsided.

## Keeping the evidence

A restarted agent could already rebuild the two intervals from the published model, and that alone keeps the ride-through. But the proof then stops improving until the new agent has run as long as
the old one had, and the news that a counter is not to be trusted is lost. So the whole of `sync::Evidence` is copied into the clock page, in two alternating places, before each publication.
Copying it afterwards would take it off the timed path, but an agent killed in between would leave evidence older than the page, and perhaps from before a marker.

It is dropped if the floors or the envelope differ. Otherwise an operator who corrects a floor that was too high would keep its false evidence until the next reboot, since this evidence never ages.

## Trying to fool it

A sine of 0.01 ppm, a ramp of 0.0005 ppm/s that starts after 100 s, and a step of 0.2 ppm each end in one contradiction, and no reading is a microsecond off meanwhile. A sine of 0.002 ppm with a period of 314 s
was never found out: its 100 ns fit between the two delays. That is the limit of any check by exchanges. While they come, the clock and the truth both lie in the latest one's interval, so a
wandering counter can be outside its bound, but by less than a round trip.

We looked for an earlier sign, such as the gap between the two sides' limits shrinking far below the best round trip. It shrinks honestly too: hurried exchanges are quick one direction at a time,
and declared floors take the gap to nothing.
