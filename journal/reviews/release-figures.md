# The figures of release 0.4.0

The runs on one 32-vCPU VM are of 6524495, and those on 8-vCPU VMs of d1c26ee. The product differs between the two only for a guest that nobody vouches for, which no benchmark has.
After them, one function of the clock was split with no change of behaviour, and the checker's rule for herds changed.
Both releases ran this release's suite. It now gives each guest a folder of its own, [which shortens a boot](../tails.md#boots-that-were-queues-for-a-lock), so these boots cannot be compared with the earlier ones below.

## In turn with 0.3.0

One AMD EPYC VM of family 25 ran f714dd7 and 6524495 in turn, three times. Values are in run order. The simulated cases ran four at a time, on 8 cores each, and so did the full hosts.
`reads`, `cpu` and `thousand` had the machine to themselves. The VM's CPUs waited 8, 3 and 20 s for their host in the old release's runs, and 8, 237 and 70 s in the new one's, nearly all during the full hosts and `thousand`.
No reading was wrong. "Never" means not within 8 s. The column for 88e7d8e is from earlier runs on other VMs, below and in [against-baseline.md](against-baseline.md#release-030).

| | 88e7d8e | 0.3.0 | 0.4.0 |
|---|---|---|---|
| 24 on 8, shared: guests never SYNCED | | 17, 11, 13 | 0 |
| ... boot; pause; restart, s | | never | 0.37, 0.35, 0.35; 0.15, 0.30, 0.17; 0.31, 0.30, 0.31 |
| ... CPU, % | | 87, 91, 83 | 7.09, 8.03, 7.77 |
| ... worst error, ns | | 141, 374, 122 | 227, 96, 264 |
| 24 on 8, own: guests never SYNCED | 3 | 19, 18, 16, and a dropout in each run | 0 |
| ... boot; pause; restart, s | never | never | 0.33, 1.00, 0.39; 0.15, 0.14, 0.16; 0.32, 0.29, 0.36 |
| ... CPU, % | 199 | 92, 101, 96 | 25.7, 26.5, 25.7 |
| ... worst error, ns | | 150, 195, 117 | 163, 147, 225 |
| 256 on 8, shared: boot, s | | 2.83, 2.15, 2.46 | 1.40, 1.46, 1.44 |
| ... pause; restart, s | | 1.67, 2.15, 2.79; 1.93, 3.96, 2.18 | 0.49, 0.59, 0.48; 0.65, 0.72, 0.76 |
| ... CPU, %; worst error, ns | | 190, 196, 193; 318, 330, 511 | 47, 48, 46; 153, 254, 203 |
| 256 on 8, own: boot, s | 32 guests never | 5.75, 4.20, 7.29 | 0.89, 1.59, 1.39 |
| ... pause; restart, s | | 3.31, 4.29, 2.93; 4.00, 3.24, 4.40 | 0.47, 0.51, 0.61; 0.53, 0.77, 0.83 |
| ... CPU, %; worst error, ns | | 451, 472, 456; 374, 230, 341 | 128, 129, 125; 152, 277, 229 |
| 1,024 on 32, shared: boot; pause; restart, s | | not run | 2.47, 2.89, 3.14; 1.68, 1.51, 1.73; 1.48, 1.56, 1.28 |
| ... CPU, %; worst error, ns | | | 119, 137, 121; 273, 307, 299 |
| 1,024 on 32, own: boot; pause; restart, s | | not run | 2.38, 3.07, 2.75; 1.39, 2.14, 1.82; 1.65, 1.45, 1.45 |
| ... CPU, %; worst error, ns | | | 288, 293, 291; 366, 444, 416 |
| idle CPU, 24 guests, % | 119 | 3.35, 3.66, 3.30 | 4.75, 4.59, 4.16 |
| idle CPU, 256 guests, % | 319 | 30.2, 30.9, 29.9 | 35.9, 37.1, 34.1 |
| ferrowind, own: p99; worst, ns | 219, 143, 125; 304, 231, 286 | 97, 89, 115; 257, 251, 224 | 167, 81, 95; 300, 210, 224 |
| ... SYNCED again, ms | 134, 187, 226 | 227, 224, 233 | 213, 207, 224 |
| ferrowind, the ring alone: p99; worst, ns | 195, 131, 135 at p99 | 127, 159, 109; 256, 260, 301 | 121, 123, 125; 266, 267, 248 |
| ... SYNCED again, ms | | 244, 225, 241 | 198, 192, 274 |
| ferrowind, shared: p99; worst, ns | | 101, 127, 135; 182, 189, 201 | 85, 83, 83; 178, 163, 165 |
| ... SYNCED again, ms | | 261, 312, 312 | 216, 299, 261 |
| `recovery`, own: again; after a boot, ms | | 158, 157, 158; 180, 162, 170 | 180, 171, 184; 229, 244, 205 |
| `recovery`, shared: the same | | 157, 247, 214; 183, 165, 169 | 214, 149, 160; 230, 198, 236 |
| bound after 20 s, µs | 31.8 to 33.0 | 30.3, 30.7, 30.4 | 30.2, 29.8, 30.2 |
| error that UTC and TAI add, ns | | 7, 7, 7 | 6, 7, 8 |
| `cotime_now`, 1 thread, ns | 29.4, 34.2, 33.0 | 30.4, 30.5, 30.6 | 31.4, 31.3, 31.2 |
| ... `clock_gettime` beside it | | 26.8, 26.9, 26.9 | 27.5, 26.9, 26.8 |
| `cotime_now`, 16 threads, ns | 35.2, 35.7, 36.0 | 32.2, 32.6, 32.4 | 32.5, 32.8, 32.2 |
| ... `clock_gettime` beside it | | 28.6, 28.5, 29.2 | 28.9, 29.1, 29.2 |

These are worse than 0.3.0 in every run:

- **An idle host's CPU,** by 37% with 24 guests and 19% with 256. [tails.md](../tails.md#what-did-not-yield) has what we tried. On the 8-vCPU VMs the gap is wider, as the `peers` row below shows.
- **Recovery on quick paths,** by 22 ms on own oscillators, and by 60 ms after a boot on either kind. It stays under 250 ms. Each of the four responders slept 8 ms to measure the counter's rate, so a daemon first served after 42 ms, not 17.
  464080d measures it once, and serves after 20 ms. Five more runs in turn gave 150, 157, 324, 1,484 and 423 ms on own oscillators, against 158, 171, 165, 1,897 and 1,985.
  On shared ones they gave 215, 200, 305, 732 and 331, against 237, 204, 160, 1,776 and 2,334. In each run of over 300 ms, the VM's CPUs had waited 97 to 249 s for their host; in the others, under 0.1 s.
- **A read from one thread,** by 0.8 ns.

## On 8-vCPU VMs

These were twelve AMD EPYC VMs of family 26, under Linux 7.3, each running one case at a time. Their speeds differ.
One VM was lost with its results unread: one long run each of 24 on 4 and 256 on 4, both on own oscillators, and one run of firing. We repeated those three on other VMs. No other run of these commits is left out.

**Ten minutes on a full host.** Each run of a row had another VM. None had a dropout, any time outside SYNCED or a wrong reading.

| | boot, s | pause, s | restart, s | worst error, ns | CPU, % |
|---|---|---|---|---|---|
| 24 on 8, shared | 0.341, 0.324, 0.325 | 0.147, 0.154, 0.153 | 0.323, 0.292, 0.336 | 128, 102, 296 | 8.63, 7.9, 8.58 |
| 24 on 8, own | 0.308, 0.299, 0.421 | 0.15, 0.148, 0.211 | 0.306, 0.325, 0.423 | 123, 310, 276 | 27.1, 25.2, 29.9 |
| 24 on 4, shared | 0.498, 0.46, 0.549 | 0.178, 0.149, 0.231 | 0.652, 0.516, 0.753 | 311, 270, 133 | 11.4, 13.9, 15 |
| 24 on 4, own | 0.506, 0.415, 0.498 | 0.178, 0.182, 0.241 | 0.51, 0.543, 0.516 | 329, 255, 154 | 37.7, 41.9, 42.8 |
| 24 on 2, shared | 0.681, 0.847, 0.659 | 0.442, 0.548, 0.715 | 1.88, 1.01, 1.13 | 301, 239, 379 | 31.1, 25.3, 27.8 |
| 24 on 2, own | 1.09, 0.911, 0.968 | 0.939, 0.524, 1.1 | 0.893, 1.66, 1.1 | 485, 420, 349 | 54.2, 53.9, 55.1 |
| 256 on 4, shared | 2.1, 2.48, 2.2 | 0.858, 1.52, 1.42 | 1.71, 1.24, 1.38 | 456, 330, 524 | 75.6, 81.4, 85.5 |
| 256 on 4, own | 1.75, 1.35, 2.14 | 1, 0.906, 1.44 | 0.935, 0.971, 2.06 | 378, 261, 440 | 141, 144, 139 |

The error of 524 ns came on a VM that lost 10% of its time to its host.

**Short runs,** as the median and range. None had a dropout or a wrong reading.

| | runs | boot, s | pause, s | restart, s | worst error, ns |
|---|---|---|---|---|---|
| 24 on 2, shared | 54 | 0.89 (0.60 to 1.66) | 0.60 (0.33 to 3.31) | 1.62 (0.82 to 2.19) | 348 (111 to 545) |
| 24 on 2, own | 54 | 0.91 (0.60 to 2.01) | 0.66 (0.32 to 2.83) | 1.33 (0.97 to 2.35) | 391 (87 to 534) |
| 256 on 4, shared | 24 | 1.93 (1.21 to 2.61) | 1.05 (0.76 to 1.68) | 1.15 (0.91 to 1.71) | 326 (258 to 475) |
| 256 on 4, own | 24 | 1.95 (1.36 to 2.38) | 0.95 (0.72 to 1.50) | 1.17 (0.81 to 1.89) | 364 (248 to 493) |

The 3.31 s came on that same VM, whose CPUs waited 7.9 s in that run of 17 s. We did not trace it. Nine of the 108 runs on 2 cores passed 500 ns, and 19 of the 48 boots of 256 guests passed 2 s.
At 9af5093, 234 short runs on 2 cores had taken at most 2.14 s, and one had a dropout.

**Firing,** with two pairs of guests. The waits' code has not changed since 0c7219b, but the reader under it has, so we measured again.

| | under stalls: apart, % | 1 kHz: CPU, % | 4 kHz: CPU, % | 4 kHz: apart, % |
|---|---|---|---|---|
| `clock_nanosleep` | 2.353, 2.572, 3.483 | 3.4, 3.5, 3.9 | 12.9, 13.1, 13.3 | 2.474, 1.345, 1.105 |
| a spin loop | 2.052, 2.088, 2.084 | 100, 99.9, 100 | 99.9, 99.8, 100 | 0.125, 0.342, 0.049 |
| `cotime_wait_until` | 2.133, 2.127, 2.085 | 14, 12.5, 15.6 | 54.6, 51.4, 43.6 | 0.799, 0.938, 0.211 |
| a cycle with one thread | 1.961, 2.297, 2.054 | 13.9, 12.4, 15.5 | 53.1, 51.7, 43.1 | 1.099, 0.391, 0.145 |
| a cycle with a backup thread | 0.113, 0.082, 0.107 | 17.7, 16.2, 19.3 | 67.7, 66.3, 55.9 | 0.049, 0.026, 0.016 |
| a cycle with two racing threads | 0.051, 0.021, 0.02 | 28.9, 25.6, 31.1 | 115.4, 108.4, 92.1 | 0.072, 0.01, 0.003 |

At 0c7219b, seven pairs on a 32-vCPU VM had been apart less often. Under stalls that was 0.044% (0.039 to 0.068) with a backup thread, and 0.038% (0.036 to 0.043) with racing ones.
At 4 kHz it was 0.032% (0.028 to 0.067) for `cotime_wait_until`, 0.016% (0.012 to 0.036) for a spin loop, and 0.10% (0.10 to 0.13) for a plain sleep.
The last two use none of our waits and got worse too, so the machines probably account for much of the difference.

**In turn with 0.3.0,** once on each of three VMs, but for the drawn paths:

| | 0.3.0 | 0.4.0 |
|---|---|---|
| `peers`: p99 error, shared; own, ns | 40, 24, 48; 36, 31, 37 | 28, 28, 33; 27, 24, 25 |
| ... tuned chrony's beside it | 190, 186, 202 | 194, 174, 238 |
| ... CPU, shared; own, % | 4.7, 4.0, 4.3; 39, 34, 37 | 7.0, 5.3, 8.3; 61, 59, 69 |
| `outage/daemon`: dropouts; SYNCED promised at the kill, s | 0; 30.0 | 0; 29.9 |
| ... p99; worst error, ns | 81, 86, 89; 129, 105, 104 | 104, 105, 103; 134, 115, 119 |
| 38,000 fresh drawn paths each: with an avoidable dropout | 5 | 6 |
| ... with a guest that took over 3 s | 1: seed 4031018007 | 3: seeds 4005179141, 1856230852 and 1856231611 |

The error through the outage is worse than 0.3.0's at p99 in every run. We did not trace it.
A rehearsal at 9a4734e, of one run each, had an idle host's CPU at 6.9% and 66% for 24 and 256 guests, against 4.9% and 41% for 0.3.0 on another VM. Its shared ferrowind had a p99 of 119 ns.
It also had 4 avoidable dropouts in 20,000 paths, and one slow recovery, of 3.27 s, with seed 1300415400.
We replayed that seed, 4031018007 and 4005179141 on both releases. Each breaks the 3 s on both, so those paths are not new failures:

    cotime sim scenarios/paths.toml --virtual --random-paths --hosts 1 --seed 4005179141

## Earlier in the work on 0.4.0

The machines were 32-vCPU AMD EPYC VMs. Independent cases ran side by side, on disjoint cores.

Three full runs of 2545b79 were lost: `peers` ended with "a process ended early", and its log displaced the figures in the only output that was kept. Our own limit of 85 s
probably ended it, but we did not trace that. There was then time for one run of some rows, at e073459. Firing is from 0c7219b, and the ten-minute runs from 4c608bf.

Values are in run order. The old releases ran 10 s under load, and the baseline has own oscillators only. "Never" means not within 8 s. Except for firing, 0.4.0 ran on other VMs.

| | 88e7d8e | 0.3.0 | 0.4.0, then |
|---|---|---|---|
| 24 on 8; 4; 2 cores: guests never SYNCED | 3; 6; 12 | 15 to 24; 24; 24 | 0 |
| 24 on 8: CPU, %, shared; own | 199 | 82, 103, 110; 87, 101 | 7.15; 23.7 |
| 256 on 8: boot, s, shared; own | 32 never | 3.74, 3.11, 2.94; 3.94, 5.33 | 0.99; 0.95 |
| 256 on 4: the same | 50 never | 5.22, 6.77, 4.36; over 8 | 1.77; 1.68 |
| 1,024 on 32: boot, s | | over 8, and a program ended early | 3.28 |
| idle CPU, 24 guests, % | 119 | 3.81, 4.10, 3.75 | 4.16 |
| idle CPU, 256 guests, % | 319 | 36.3, 34.4, 37.6 | |
| ferrowind, own: p99; worst, ns | | 93, 91, 123; 215, 268, 260 | 89; 289 |
| ... the ring alone; 0.4.0 had 4 cores, not 8 | | 155, 147, 147; 232, 255, 316 | 123; 246 |
| ferrowind, shared; the loss is not traced | | 115, 117, 109; 176, 205, 220 | 239; 368 |
| SYNCED again, ms, own; shared | | 165, 162, 164; 166, 225, 266 | 181; 248 |
| bound after 20 s, µs | | 30.5, 30.2, 30.0 | 29.9 |
| `cotime_now` over `clock_gettime`, 1 thread; 16 | | 1.14; 1.12 to 1.13 | |
| firings apart under stalls, one thread, % | | 1.96, 1.83, 1.94 | 2.12, 2.05, 1.96 |
| CPU of a wait at 1 kHz; 4 kHz, % | | 20.2, 19.8, 20.6; 65, 60, 84 | 15.8, 14.3, 15.2; 50, 39, 41 |

At 099cc8f, one ten-minute run of each full host had one dropout, of 0.7 s, on 2 cores with own oscillators. At 4c608bf, 3 of 528 recoveries on 2 cores took over 3 s, and the slowest 3.9 s.

At 567a7d1, one run each: `reads`, `peers`, `outage/daemon`, `paths`, `cpu/256` and the commands. `peers` ran through, so its earlier failures were the time limit that we had set, most likely.
Shared ferrowind had a p99 of 109, 107 and 223 ns in three runs, and 239 in one before. 0.3.0 had 101 to 117 in six. So the usual run is level with 0.3.0, and about one in three has a guest with twice the error. [tails.md](../tails.md) traces that.

## Release 0.3.0

The rest is the manual's page for that release, with its accounts of runs.

The suite measures each goal beside its floor or peer, prints a table, and writes `build/bench-out/bench.json`. Its exit code is 1 if a promise
breaks or an answer is wrong; a missed target is only printed. Each heading names its rows.

**Method.** The machines are 32-vCPU AMD EPYC (family 25) cloud VMs that ran nothing else. Their hosts did: a VM's CPUs waited from 0.2 to 710 s in all during one run, and no run of these commits is left out.
Simulated hosts of 24 guests ran side by side, on 4 or 8 cores each. Virtual time, the soak and most outages ran on a busy VM of family 26.
Unless stated, every row was measured at commit 5b42fe6. The release adds three small changes in `src/servo/sync`. After the first two, at 524324b, we repeated 11 of the 15 `ferrowind` rows, `outage`, `peers`, `cpu/24`,
virtual time, and parts of `recovery`, `hidden` and `uneven`; ranges cover both commits. Only the model's silent row was measured after the third, at 0702cd1.

Settings are the defaults unless a row says otherwise, and guests are processes. A figure is the worst guest's, as the range of three or more runs with fresh seeds. Misses are in **bold**.
True error is taken at the far end of a [bracket](../checker.md#the-rules-in-force), so even a perfect clock shows 41 to 90 ns at p99 and 120 to 130 ns at worst.
No reading was wrong in any run. Recovery broke its promise once in `ferrowind`, and in a crowd on too few cores; each is told under its table.

### A plant's host through its faults (`ferrowind`)

[ferrowind.toml](../../scenarios/ferrowind.toml) takes 24 guests through stalls, a saturated ring, a crash, pauses and a 6 s outage. It declares floors just
under the delays that it injects. An installation declares none by default, which turns half the path's asymmetry into error; those rows have no error target.

| oscillator and rate | paths | dropouts | outside SYNCED, s | p99, ns | worst, ns | median bound, ns | SYNCED again, ms |
|---|---|---|---|---|---|---|---|
| *target* | | *shared: 0* | | *100* | *250* | | *250; on auto 1,000* |
| own, 128 Hz | both | 1 | 5.2 to 5.4 | 85, 93, **109 to 135** | 190 to 246, **317** | 227 to 271 | 215 to 242, **260, 281** |
| | ring | 1 | 5.2 to 6.3 | **127 to 319** | 231, 233, **262 to 404** | 223 to 279 | 211, 224, **268 to 1,070** |
| | lane | 1 to 2 | 5.2 to 6.6 | 83 to 97, **139, 143, 143** | 221, 227, **272 to 383** | 207 to 243 | 231, 236, **252 to 533** |
| | both, no floors | 1 | 5.6 to 5.8 | 131 to 163 | 229 to 424 | 311 to 351 | **279 to 347** |
| | ring, no floors | 1 to 2 | 5.5 to 9.8 | 143 to 303 | 241 to 397 | 303 to 343 | 246, **265 to 1,019** |
| | both, polling daemon | 1 | 5.3 to 5.6 | 87 to 93 | 237, 243, **253** | 311 to 367 | 231, 234, **255** |
| own, auto | both | 1 | 5.2 to 5.5 | 85, 97, **131** | 186, **262, 284** | 211 to 223 | 235 to 263 |
| shared, auto | both | 0 | 0.5 | 99, **101 to 155** | 182 to 248 | 219 to 271 | 258 to 332 |
| | ring | 0 | 0.4 to 0.8 | 97, **105 to 179** | 181 to 207, **268** | 219 to 255 | 222 to 433 |
| | lane | 0 | 0.5 to 0.9 | 87, 99, **101 to 151** | 173 to 250, **306** | 211 to 239 | 240 to 583 |
| | both, no floors | 0 | 0.6 to 0.8 | 135 to 247 | 206 to 347 | 295 to 359 | 263 to 582 |
| | ring, no floors | 0 | 0.5 to 0.6 | 163 to 179 | 245 to 257 | 327 to 359 | 286 to 306 |
| shared, 128 Hz | both | 0 | 0.5 | 83, 85, **219** | 178, **301, 314** | 171 to 179 | 172, **255, 285** |
| | ring | 0 | 0.5 to 0.6 | 91 to 99, **107, 113** | 167 to 201 | 183 to 195 | 170 to 243, **250, 254, 396** |
| | lane | 0 | 0.4 to 0.7 | 69 to 81 | 147 to 158 | 171 to 183 | 167 to 229, **427** |

An own oscillator drops out in the 6 s outage, as it must. Avoidable dropouts, whose target is 0, were 0. Time outside SYNCED includes the boot.
**One run broke the promise of 3 s:** on the ring alone without floors, a guest was outside SYNCED for 4.2 s while the ring was saturated, and at least one more was too slow as well.
It had 4 cores, and the VM's CPUs waited 324 s in that minute. We have not traced it; the commit was 524324b and the seed 2080249172. The second dropouts are of that minute too, and every recovery of over 400 ms came in a run whose CPUs waited over a minute.

Errors miss their targets in two ways. A saturated ring delays the daemon's stamps by more than it can time, which moves every guest on the ring alone by [50 to 90 ns](../precision.md#with-the-sleeping-daemon).
And one guest's path now and then turns lopsided for a second or more, which its bound shows.

### Outages (`outage`, `long-outage`, `virtual-hour`, `holdover`)

24 guests run by hand on the real counter, so on a shared oscillator. Each is read 1,000 times a second, and every reading is checked, until 2 s after the victims come back.
The targets are no dropout, and SYNCED promised for twice the time of exchanges, up to `max_unchecked_s`.

| exchanges, then outage | `max_unchecked_s` | dropouts | promised at the kill, s | worst error, ns | widest bound, ns |
|---|---|---|---|---|---|
| 20 s, then 28 s without the daemon | 30 | 0 | 30 | 84 to 123 | 275 to 436 |
| 20 s, then 28 s without the agents | 30 | 0 | 30 | 74 to 113 | 246 to 459 |
| 60 s, then 120 s without the daemon | 3,600 | 0 | 390 to 492 | 97 to 170 | 309 to 406 |
| 10 min, then 20 min; one run | 3,600 | 0 | 3,600 | 119 | 223 |
| 30 min, then 3,599 s; 10 hosts in virtual time | 3,600 | 0 | | 110 to 145 | 534 to 535 |

On an own oscillator, the bound after 20 s without a daemon is 31.6 to 31.8 µs; the target is 50.

### CPU and memory (`cpu`, `soak`)

By hand, with both watchdogs on, no chrony feed and no readers. CPU is in percent of one core. Most of it is the cost of waking an idle virtual CPU, which varies with the machine.

| guests | cores | CPU in all; the target for 24 is 5 | the daemon's part | rounds a second | daemon, MiB | an agent, MiB |
|---|---|---|---|---|---|---|
| 1 | 32 | 0.977 to 1.1 | 0.831 to 0.948 | 8.2 to 8.3 | 8.8 to 8.9 | 9.8 to 9.9 |
| 24 | 32 | 3.5 to 4.21, **6.95, 8.84** | 1.02 to 3.25 | 8.2 to 8.6 | 9.2 to 9.5 | 9.9 to 10 |
| 24 | 4 | 3.37, **7.38, 7.53** | 1.29 to 3.31 | 8.2 | 9.3 to 9.4 | 10.0 |
| 24 | 2 | 3.48 to 4.52 | 1.82 to 2.5 | 8.2 | 9.2 to 9.4 | 10 |
| 256 | 32 | 33.2 to 36.9 | 6 to 6.15 | 8.2 | 14 to 15 | 10 |
| 24 on own oscillators | 32 | 29.1 to 33.3 | 5.86 to 6.01 | 128 | 9.3 to 9.4 | 10 |

The soak runs 24 guests for 30 minutes, with a scrape, saves, an agent's crash and a 2 s hang of the daemon every 15 s. In one run, at commit a8505fc, there was no dropout.
After the fifth minute the daemon did not grow, and an agent grew by 4 KiB at most.

### chrony and ptp4l (`peers`)

24 clients with no faults, 10 s each in turn, in one run on the same 8 cores. The peers run at 128 Hz over veth pairs. The targets are half the best peer's p99, and to sync no later than the quickest.
The peers' errors carry no bracket, so cotime's are from its middle. ptp4l runs free, so its figure is of raw samples. [The method](../peers.md) has the rest.

| | p99 error, ns | time to sync, ms | CPU in all, % |
|---|---|---|---|
| chrony 4.3, plain | 477 to 1,116 | 252 to 273 | 46 to 102 |
| chrony 4.3, tuned | 159 to 392 | 3,283 to 3,303 | 40 to 87 |
| ptp4l 3.1.1 | 648 to 29,875 | 1,320 to 1,613 | 91 to 153 |
| cotime | 32 to 47 | 173 to 226 | 2.7 to 7.9 |
| cotime, own oscillators | 27 to 51 | 169 to 206 | 30.3 to 97.1 |

### Recovery (`recovery`, `crowd`)

Until the last guest is SYNCED, on quick paths. The target is 250 ms at 128 Hz and 1 s on `auto`.

| 24 guests | after a boot, ms | after an outage or a frozen pause, ms |
|---|---|---|
| own, 128 Hz | 166 to 184, **359** | 156 to 172 |
| own, auto | 195 to 208 | 157 to 184 |
| shared, 128 Hz | 188 to 214 | 151 to 160 |
| shared, auto | 171 to 240 | 173 to 258 |

| 256 guests boot, and later resume, at once | dropouts; the target is 0 | boot, ms | resume, ms | p99, ns | worst, ns |
|---|---|---|---|---|---|
| own, 128 Hz | 0 | 176 to 216 | 186 to 414 | 171 to 231 | 270 to 344 |
| shared, auto | 0 | 205 to 254 | 182 to 256 | 223 to 375 | 281 to 422 |
| own, 128 Hz, with an endless loop on every core; six runs | 0 | 443 to 1,219 | 531 to 1,723 | 255 to 359 | 315 to 431 |

On 8 cores the busy crowd is too much. In one run at 87761a3 a boot took up to **5 s**, which breaks the promise of 3, and the simulator itself fell behind.

### Other faults and uneven loads (`hidden`, `utc`, `faults`, `uneven`)

| shared oscillators | target | dropouts | figure, ns |
|---|---|---|---|
| 4 µs hidden on every path to the host, for as long as it was clean | no dropout; 100 ns more error | 0 | worst 145 to 197; undelayed guests 137 to 172 |
| the same, to the guest | the same | 0 | worst 145 to 202; undelayed guests 148 to 189 |
| UTC and TAI, with the host's clock steered at 54 ppm | 100 ns more error | | 6 to 11 more |

| own oscillators | dropouts | p99, ns | worst, ns |
|---|---|---|---|
| ten times the stalls | 0 | 85 to 119 | 152 to 198 |
| a saturated ring | 0 | 83 to 107 | 159 to 178 |
| a daemon that is preempted for 50 ms | 0 | 85 to 167 | 153 to 284 |
| crash loops | 0 | 71 to 195 | 146 to 271 |
| a 400 ms outage | 0 | 85 to 101 | 138 to 169 |
| 17 to 1,000 Hz, poor oscillators, latecomers, 25% loss | 0 | 91 to 343 | 151 to 497 |
| 11 µs bursts in the ring, and long-tailed hidden delay | 0 | 93 to 199 | 157 to 313 |
| the same, with an endless loop on every core | 0 | 91 to 191 | 164 to 304 |

### Calls (`reads`, `calls`, `python`)

| ns a call, SYNCED | 1 thread | 16 threads |
|---|---|---|
| `cotime_now` | **30.8 to 34.2** | **32.3 to 33.5** |
| `clock_gettime` | 26.9 to 30.5 | 29 to 29.9 |
| their ratio; the target is 1.1 | **1.11 to 1.16** | **1.10 to 1.13** |
| p99.99 of `cotime_now` | 321 to 2,184 | 391 to 1,222 |
| p99.99 of `clock_gettime` | 250 to 2,004 | 321 to 982 |
| `cotime_stamp_now` | 11.6 to 14 | 13.6 to 14.8 |
| ordered `rdtsc`, the floor | 21.6 to 22.7 | 22.4 to 23.7 |

On the VM of family 26 the ratio was 0.99 to 1.00, in one run at commit b7affe5.

| ns a call, with the agent dead | still SYNCED | HOLDOVER | unbounded |
|---|---|---|---|
| `cotime_now` | 33 to 34 | 32 to 35 | 325 to 338 |
| `cotime_now`, 16 threads on one handle | 34 | 34 | 968 to 1,108 |
| `cotime_stamp_now` | 12 to 16 | 11 to 14 | 200 to 288 |

| ns a call, SYNCED | |
|---|---|
| C++ `now` | 36 to 40 |
| `cotime_synced_until` | 238 to 325 |
| `cotime_watch_check` | 1,015 to 1,429 |
| `cotime_host_standing` | 91 to 137 |
| open, read and close, in µs: alone; beside 4,000 handles; after 4,000 closed ones | 102 to 120; 101 to 164; 100 to 140 |

| ns a sample | one | 10 | a million | a million, shuffled |
|---|---|---|---|---|
| `cotime_convert` | 50 to 77 | 18 to 30 | 15 to 23 | 43 to 71 |
| `cotime_to_utc` | 67 to 105 | 18 to 31 | 12 to 22 | 12 to 22 |
| `cotime_from_utc` | 96 to 148 | 26 to 43 | 18 to 32 | 18 to 29 |

| Python, ns a sample | target | |
|---|---|---|
| `now`; `time.monotonic_ns` takes 57 to 89 | 300 | 110 to 185 |
| `stamp_into` | | 112 to 116 |
| `synced_until` | | 195 to 202 |
| `to_utc`, of one reading | | 951 to 1,051 |
| `convert_into` and `to_utc_into`: 10 stamps; a million | 100 | 57 to 58; 26 to 41 |
| `from_utc_into`: 10 times; a million | 100 | 39 to 41; 18 to 30 |

### Actuators (`actuator`, `skew`)

The target is within 1 µs of a spin loop in the same run. The p99 is the length of one interruption by the kernel or the hypervisor, [for either contender](../actuator-wait.md#the-tail-is-the-machines).

| lateness | p50, ns | p99, µs | over 1 µs late, % | CPU, % |
|---|---|---|---|---|
| 1 kHz, `cotime_wait_until` | 117 to 120 | 21, 36, **26** | 2.1 to 3.3 | 18 to 30 |
| 1 kHz, spin loop | 76 to 87 | 25 to 42 | 2.2 to 3.9 | 100 |
| 100 Hz, `cotime_wait_until` | 128 to 147 | 22, **21, 22** | 2.3 to 3.1 | 5.8 to 7.0 |
| 100 Hz, spin loop | 195 to 220 | 2.6 to 54 | 7.0 to 9.9 | 100 |

A plain sleep wakes 101 to 145 µs late at the median. After a marker, the slowest of a run's waits returned UNTRUSTED in 679 to 690 µs; the target is 1,000.
Four guests on one schedule fire within 38 to 49 ns of each other at the median, and 2.3 to 15 µs at p99, of which their clocks account for 227 to 247 ns.

### Commands (`commands`)

The median of seven calls, in ms, each with its answer checked. `status`, `doctor` and a scrape wait to see every agent write, which takes one period of a settled guest.
`mark` and `provision` search every process for an earlier file of the region, after the marker is raised. `qualify`, `capture` and `sim` take as long as they are asked to. The commands that need libvirt are not timed.

| | 1 guest | 256 guests |
|---|---|---|
| a scrape | 125 | 130 to 136 |
| `status`, `doctor`, on the host | 123 to 126 | 152 to 169 |
| `status`, `doctor`, in a guest | 124 to 126 | 125 |
| `now`, `events`, `calibration show`, in a guest | 4.2 to 8.5 | 5.2 to 8.2 |
| `calibration save` | 49 to 57 | 48 to 52 |
| `events` on the host, with empty logs | 4.6 to 4.9 | 18 to 23 |
| `events`, with full logs | 5.2 to 5.8 | 87 to 131 |
| `events NAME --last 0`, with full logs | 18 to 20 | 21 to 29 |
| `events --at`, with full logs | 4.5 to 8.0 | 52 to 87 |
| `mark NAME`, `mark --all`, `provision` | 9.3 to 15 | 70 to 130 |

### In virtual time (`paths`, `fleet`, `model`, `events`)

These judge logic, and predict no machine. They use own oscillators, and ran once at each commit.

| | hosts with an avoidable dropout; the target is 0 | with any dropout | slowest recovery, ms | worst SYNCED error, ns | longest outside SYNCED, s |
|---|---|---|---|---|---|
| 2,000 drawn paths, 25 s each | 0 | 1,061 to 1,101 | 2,087 to 2,610 | 858 to 860 | 25 |
| 400 hosts of 24 guests, 10 min of random faults | 0, **2** | 400 | 1,451 to 1,732 | 888 to 890 | 50 to 57 |

Both draw outages longer than an own oscillator can ride out, and some drawn paths never allow a proof. Over many more draws, about one path in 5,000 has an avoidable dropout; [the seeds are listed](../policy.md).

The model has 128 Hz, +50 ppm, and each way 300 ns plus an exponential of mean 100 ns; figures are the worst of 5 seeds. The peers' figures were taken beforehand
under clknetsim, with one exchange a round and other seeds, and the suite does not repeat them.

| worst error, ns | best of chrony and ptp4l | cotime | cotime, one exchange a round |
|---|---|---|---|
| calm | 16 | 6 | 11 |
| stalls of 2 to 8 ms | 14 | 6 | 14 |
| hidden 4 µs square wave, to the host | 106 | **696** | 693 |
| hidden 4 µs ramps of 5 s; of 20 s | | 695; 696 | 695; 695 |
| server silent for 30 s | 213 | **239** | 192 |

Under the square wave, cotime gives up accuracy to stay SYNCED. The silent row depends on the oscillator's walk in those five seeds: over 100 groups of five, the median group gives 162 ns.

Ten minutes of 24 guests take 9.47 to 13.3 s to simulate with 400 events, and 9.45 to 9.76 s with 4,000.

### In emulated VMs

`tests/packaging`, under QEMU 7.2's software emulation on 4 cores of a loaded machine, at commit 240be8d. Recovery is polled every 50 ms. Nothing has been measured on KVM.

| | SYNCED after, s |
|---|---|
| restore, 30 times | 0.20 to 0.41 |
| revert or live migration, 10 times each | 0.20 to 0.31 |
| a marked stop, a daemon's restart, a guest's suspend | 0.15 to 0.20 |

With the shipped [chrony configuration](../../docs/guide/chrony.md), an emulated guest's system clock stayed within 143 ns of cotime's UTC, by comparisons good to about 270 ns. It was back within 1 µs
0.89 s after a marked pause (`tests/daemon/utc/test_chrony_in_vm.py`, once, at commit 880e8e6).

### One Prometheus for 400 hosts

`bench/fleet_metrics/run.py --minutes 3 --speed 1`, once, with Prometheus 2.42 on 4 cores at commit a8505fc. It held 441,578 series on 0.46 cores and 1,458 MiB.
No scrape failed, the slowest panel took 0.2 s at the median, and the alerts named exactly the eight faulty guests.
