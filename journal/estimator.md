# Choosing the estimator

**Superseded in part** by [a new learner of asymmetry](asymmetry.md#the-midpoint-less-the-estimate), and by [a line](shared-oscillator.md#the-estimate) for shared oscillators. Own oscillators keep the Kalman filter.

The proof gives an interval some hundreds of nanoseconds wide. The goal is a true error of 100 ns at p99, of which a
reader's bracket takes about 45, so the estimate must be placed well inside it.

## What was compared

`experiments/estimators` gives five estimators the same exchanges: 128 Hz, bursts of 8, stalls, and 0.2 ppm of sine wander.
Every rival gets each round's best edge in each direction, and the same proof confines every answer.

- **PI**: linuxptp's gains for hardware stamps, on each round's midpoint. The control.
- **regression**: least squares over 1.5 s of midpoints, weighted by the excess of each round trip.
- **edge fit**: the line with the widest margin between the upper and lower edges of the last 1.5 s.
- **plain Kalman**: offset and frequency, on each round's midpoint, weighted likewise.
- **product**: that filter on blocks of rounds, with asymmetry learning.

Virtual time; p99 / worst true error in ns from 100 ms on; worst of 12 seeds of 60 s. The rivals' windows and gains were
set once and not searched.

| tuned on | PI | regression | edge fit | plain Kalman | product |
|---|---|---|---|---|---|
| exponential 100 | 9 / 39 | 8 / 11 | 7 / 9 | 8 / 14 | 8 / 18 |
| exponential 400 | 23 / 156 | 12 / 29 | 10 / 18 | 14 / 39 | 13 / 69 |
| lucky 1% | 37 / 121 | 57 / 146 | 100 / 220 | 33 / 73 | 34 / 76 |
| look-ahead jitter | 75 / 202 | 45 / 61 | 24 / 80 | 51 / 63 | 42 / 80 |
| migrating | 44 / 60 | 17 / 34 | 146 / 250 | 9 / 27 | 9 / 31 |
| migrating, skew 80 | 52 / 61 | 85 / 143 | 163 / 247 | 51 / 66 | 161 / 168 |
| 98% hidden | 568 / 2011 | 90 / 2778 | 33 / 99 | 323 / 658 | 125 / 185 |
| step 300 | 183 / 192 | 158 / 227 | 157 / 306 | 177 / 186 | 9 / 151 |
| step 4000, rough | 2016 / 2023 | 2011 / 2013 | 2008 / 2012 | 2305 / 2326 | 18 / 69 |
| ramp 5 s | 2068 / 2088 | 2109 / 2143 | 2232 / 2597 | 2121 / 2154 | 17 / 64 |
| ramp 20 s | 2021 / 2028 | 2029 / 2038 | 2077 / 2151 | 2018 / 2025 | 54 / 127 |
| ramp 5 s, rough | 2070 / 2092 | 2107 / 2156 | 2266 / 2599 | 2133 / 2170 | 108 / 119 |
| ramp 20 s, rough | 2024 / 2038 | 2029 / 2040 | 2077 / 2154 | 2019 / 2028 | 53 / 125 |
| ramp 1000 in 20 s | 509 / 513 | 512 / 514 | 525 / 541 | 508 / 511 | 510 / 513 |
| even ramp 5 s | 9 / 39 | 17 / 28 | 556 / 600 | 32 / 35 | 17 / 19 |
| even ramp 500 in 10 s | 9 / 39 | 11 / 13 | 75 / 79 | 8 / 14 | 514 / 519 |

| not tuned on | PI | regression | edge fit | plain Kalman | product |
|---|---|---|---|---|---|
| log-normal | 28 / 103 | 10 / 19 | 15 / 31 | 9 / 16 | 10 / 21 |
| Pareto 1.3 | 9 / 46 | 8 / 10 | 7 / 9 | 7 / 14 | 8 / 16 |
| normal 80 | 60 / 119 | 40 / 83 | 115 / 147 | 21 / 60 | 26 / 59 |
| 100 ns polling | 6 / 7 | 7 / 7 | 5 / 6 | 5 / 6 | 7 / 8 |
| bursts one way | 442 / 478 | 14 / 19 | 20 / 31 | 17 / 23 | 14 / 21 |
| swell of 2000 in 3 s | 1082 / 1086 | 1138 / 1148 | 1526 / 1595 | 1099 / 1108 | 86 / 160 |
| stairs of 250 | 1027 / 1034 | 1007 / 1064 | 1006 / 1130 | 1022 / 1029 | 153 / 172 |
| ramp 12 s, log-normal | 1527 / 1536 | 1537 / 1554 | 1601 / 1685 | 1522 / 1533 | 32 / 117 |

| recorded | PI | regression | edge fit | plain Kalman | product |
|---|---|---|---|---|---|
| ferrowind-both | 44 / 100 | 40 / 49 | 127 / 181 | 38 / 43 | 40 / 49 |
| ferrowind-ring | 56 / 84 | 43 / 59 | 138 / 170 | 46 / 57 | 44 / 56 |

The second table's shapes were written after the constants had been chosen. One later change broke two of its rows (swell
and stairs) along with some of the first table's, and was amended, so those two are no longer wholly fresh. The recorded rows
replay the true delays of live Ferrowind runs.

## Why the Kalman filter on blocks

- On an even path the regression and the Kalman filter tie. The filter keeps no window, and its variance says when the
  estimate is steady, which steering needs.
- The edge fit wins where delays have a hard floor, and was our first guess for the best. On real delays it is the worst:
  a process that changes die shortens both directions by 200 ns, and a fit through extremes tilts at every such move.
- PI is good in calm, but has the largest excursions, and one-way bursts defeat it.
- None of the four survives hidden asymmetry. That, and not the filter, is what the product's column gains.
- The product loses on three rows: skewed moves between cores, 98% hidden delay (to the edge fit), and a slow ramp in both
  directions alike. [Learning asymmetry](asymmetry.md) says why.

## The statistic in a block

Replayed on the true delays of five live runs (p99 in ns for the worst guest of half of them; three on the ring, two with lanes):

| statistic of 8 rounds | ring | with lanes |
|---|---|---|
| second least of each direction (kept then; [now the least](policy.md#deleted-from-the-estimator)) | 84, 75, 76 | 38, 34 |
| mean of the 2nd to 4th | 85, 76, 74 | 30, 32 |
| mean of the 3rd to 6th | 91, 79, 85 | 30, 40 |
| trimmed mean of each round's own asymmetry | 89, 80, 83 | 31, 40 |

It hardly matters, because the ring's error is bias and not noise: under load the host notices requests late, and the
least of six delays stays about 100 ns further above its floor than the reply's does. The spacing of a burst's three least
delays measures that without a clock. Taking off 0.75 of that span brought the median guest's p99 from 76, 72, 73 to
59, 53, 51. A share of 1.0 gave 63, 55, 55. With lanes the same correction did harm (30 became 45 at a share of 0.5), so it
applied only while the ring was the only path. The share was fitted to these runs. The bias was then
[removed at its source](ring.md), and this correction was dropped. It [came back](precision.md#the-estimate) once a fault in the injector was found.

## Against chrony and ptp4l, on their model

`bench_sync_model`, virtual time, worst of 5 seeds, default settings. The peers make one exchange a round.
The square wave's row predates the holdover margin, which [gives up accuracy to stay SYNCED](policy.md#the-price-of-staying-synced).

| | best peer | 8 exchanges a round | 1 exchange a round |
|---|---|---|---|
| calm | 16 ns | 5 | 14 |
| stalls | 14 ns | 4 | 15 |
| hidden 4 µs square wave, to the host (to the guest) | 106 ns | 8 (6) | 75 (282) |
| server silent for 30 s | 213 ns | 252 | 277 |
| ... a clock that knew its exact frequency | | 243 | 236 |
| within 1 µs after a 30 s frozen pause | 0.05 s, by stepping | 0.016 s, by slewing | 0.031 s |

The silent row looked like a miss, but the oscillator's own walk is all but 9 ns of it, and the peers' five seeds were other ones. So the benchmark now runs 100 groups of five seeds,
and gives the same exchanges to a regression that works as the tuned chrony does. It is our model of chrony, and not chrony.

| 30 s of silence, worst of 5 seeds, ns | p10 | median | p90 | groups within 213 | rms of all 500 seeds |
|---|---|---|---|---|---|
| exact time and frequency | 94 | 158 | 221 | 84 | 101.2 |
| the product | 99 | 167 | 234 | 78 | 106.9 |
| ... with a quarter of the filter's wander | 99 | 162 | 231 | 84 | 104.7 |
| chrony's method | 104 | 175 | 238 | 76 | 112.2 |

Chrony's 213 is an ordinary draw from its row. On our own first five seeds its method gives 232, and so does beat our 252; over all seeds it is 5% worse. With one exchange a round, as chrony makes, we are
the worse by 11% (123 against 111). The narrower filter gains 2%, and would trail a thermal ramp twice as far, so it was not taken.

The correction for scatter later made the product's rms 110.8. The forecast of the drift should have smoothed that away, and changed nothing: it set only the published rate, while every round of an outage carried the lead on at the
filter's own drift. Coasting along the forecast gave 120.6, since its trend is all noise on this model, and ignoring trends under 8 ppb/s gave 106.8 (median 159; 114.9 with one exchange a round). It also took Ferrowind's virtual p99 from 58 to 40 ns.

A round of 8 exchanges cost 335 ns of CPU early on, on a quiet core, and 660 to 1,630 ns later with the machine three times
oversubscribed.
