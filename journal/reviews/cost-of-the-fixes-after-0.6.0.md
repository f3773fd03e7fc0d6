# What the fixes after 0.6.0 cost

0.6.0 (b732e95c) and ef115d15 ran in turn, three times each, on an AMD EPYC VM with 32 vCPUs that ran nothing else:

    scripts/bench --brief --seconds 6 goal/512/crashes goal-own/512/boot goal-own/24/on-8 goal-own/128/on-2 \
      goal-own/loops/staggered goal/reads

[Performance](earlier-figures.md#method) describes the loads. No guest dropped out in any run, and the worst true error was 161 ns. A cell has all three runs.

| | | 0.6.0 | with the fixes |
|---|---|---|---|
| 512 shared on 32 cores, with crashes | boot, s | 0.47, 0.61, 0.53 | 0.51, 0.52, 0.55 |
| | pause | 0.27, 0.19, 0.31 | 0.28, 0.42, 0.19 |
| | restart | 0.27, 0.24, 0.27 | 0.24, 0.24, 0.24 |
| | CPU, % | 147, 174, 178 | 172, 171, 179 |
| 512 own on 32 | boot, s | 0.53, 0.55, 0.61 | 0.64, 0.55, 0.59 |
| | pause | 0.19, 0.20, 0.18 | 0.20, 0.22, 0.20 |
| | restart | 0.29, 0.33, 0.27 | 0.23, 0.27, 0.25 |
| | CPU, % | 152, 168, 171 | 177, 172, 178 |
| 24 own on 8 | boot, s | 0.19, 0.19, 0.21 | 0.17, 0.23, 0.22 |
| | pause | 0.14, 0.15, 0.15 | 0.15, 0.15, 0.13 |
| | CPU, % | 21.8, 22.4, 22.4 | 23.2, 23.0, 22.8 |
| 128 own on 2 | boot, s | 1.31, 1.25, 1.38 | 1.27, 1.42, 1.15 |
| | pause | 0.30, 0.36, 0.43 | 0.31, 0.45, 0.38 |
| | CPU, % | 100, 95, 94 | 114, 106, 94 |
| 24 own beside staggered loops | boot, s | 1.02, 0.87, 0.77 | 1.46, 0.79, 0.78 |
| | restart | 0.31, 0.34, 0.35 | 0.48, 0.43, 0.35 |
| | a controller's longest hold-up, ms | 19.4, 1.4, 1.9 | 1.5, 1.8, 1.6 |
| a read by one thread, over `clock_gettime` | | 1.18, 1.18, 1.18 | 1.16, 1.16, 1.16 |

So CPU rose by some 3 to 5% on own oscillators, and by about a tenth with 128 guests on two cores. We take the first for the responders' [look at their own wait](../bugs/fast-loops-keep-guests-unserved.md), and the second for [one raised responder on each core](../bugs/turns-add-up-on-a-core.md). Neither was measured by itself.
A restart beside staggered loops takes about 0.1 s longer. The other differences lie within the spread of the runs.

## With exact order, and own oscillators at their full rate

The same runs were made of 43ad7caf. Again no guest dropped out. The worst true error was 318 ns. The VM waited for its own host for 13 to 80 s in each run, summed over its vCPUs, and most in the second with the fixes.

| | | 0.6.0 | with the fixes |
|---|---|---|---|
| 512 shared on 32 cores, with crashes | boot, s | 0.51, 0.57, 0.53 | 0.78, 0.74, 0.88 |
| | pause | 0.48, 0.23, 0.21 | 0.32, 0.48, 0.37 |
| | CPU, % | 192, 200, 190 | 170, 221, 206 |
| 512 own on 32 | boot, s | 0.52, 0.77, 0.72 | 0.89, 0.87, 0.90 |
| | restart | 0.25, 0.29, 0.26 | 0.31, 0.45, 0.32 |
| | CPU, % | 185, 201, 187 | 562, 588, 558 |
| | ticks made by loops with no priority, % | 62, 59, 61 | 50, 51, 53 |
| 24 own on 8 | boot, s | 0.19, 0.20, 0.18 | 0.35, 0.37, 0.18 |
| | CPU, % | 22, 24, 24 | 58, 67, 61 |
| 128 own on 2 | boot, s | 2.47, 1.30, 1.38 | 1.75, **3.80**, 1.65 |
| | restart | 0.48, 0.38, 0.64 | 0.54, 1.90, 0.69 |
| | CPU, % | 106, 110, 115 | 182, 180, 178 |
| 24 own beside staggered loops of 90% | boot, s | 1.23, 0.95, 2.15 | 1.05, **3.13**, 0.93 |
| | CPU, % | 26, 29, 31 | 47, 50, 48 |
| | a controller's longest hold-up, ms | 0.5, 17.7, 9.7 | 1.9, 39.2, 38.3 |
| a read over `clock_gettime` | one thread | 1.18, 1.21, 1.18 | 1.27, 1.26, 1.27 |
| | 4 that do nothing else | 1.19, 1.21, 1.17 | 9.3, 9.8, 9.4 |
| | 16 | 1.23, 1.24, 1.25 | 28.8, 30.6, 28.0 |

[Own oscillators that keep their rate](../bugs/own-oscillator-is-wrong-for-longer.md) take up to three times the CPU. Two boots missed the 3 s, in the noisiest run and on loads that are [known to miss it](../bugs/busy-guests-beside-heavy-real-time-loops.md); 0.6.0 missed none here.
Reads pay for [the exact last reading](../bugs/jump-back-without-a-date.md), which all members of a guest write.

Fixes that came after 43ad7caf are not in those figures.

## At the release

[Performance](earlier-figures.md) has the same comparison for f86e0b61, and for 256 and 1,024 guests at b4152ea6. The fixes since 43ad7caf added no cost that three runs can tell.
The denser hosts show one that the earlier series did not try: 1,024 own oscillators on 8 cores boot in 3.04, 4.38 and 2.64 s, where 0.6.0 took 1.92, 2.13 and 2.12. We take it for their full rate of rounds, which nearly doubles the CPU there, but did not measure that alone.
Beside staggered loops, a controller is held up for over 50 µs nearly twice as often.
