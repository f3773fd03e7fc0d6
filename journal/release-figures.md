# The figures of release 0.4.0

The machines were 32-vCPU AMD EPYC VMs. Independent cases ran side by side, on disjoint cores.

Three full runs of 2545b79 were lost: `peers` ended with "a process ended early", and its log displaced the figures in the only output that was kept. Our own limit of 85 s
probably ended it, but we did not trace that. There was then time for one run of some rows, at e073459. Firing is from 0c7219b, and the ten-minute runs from 4c608bf.

Values are in run order. The old releases ran 10 s under load, and the baseline has own oscillators only. "Never" means not within 8 s. Except for firing, 0.4.0 ran on other VMs.

| | 88e7d8e | 0.3.0 | 0.4.0 |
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

## Release 0.3.0

The rest is the manual's page for that release, with its accounts of runs.

The suite measures each goal beside its floor or peer, prints a table, and writes `build/bench-out/bench.json`. Its exit code is 1 if a promise
breaks or an answer is wrong; a missed target is only printed. Each heading names its rows.

**Method.** The machines are 32-vCPU AMD EPYC (family 25) cloud VMs that ran nothing else. Their hosts did: a VM's CPUs waited from 0.2 to 710 s in all during one run, and no run of these commits is left out.
Simulated hosts of 24 guests ran side by side, on 4 or 8 cores each. Virtual time, the soak and most outages ran on a busy VM of family 26.
Unless stated, every row was measured at commit 5b42fe6. The release adds three small changes in `src/sync`. After the first two, at 524324b, we repeated 11 of the 15 `ferrowind` rows, `outage`, `peers`, `cpu/24`,
virtual time, and parts of `recovery`, `hidden` and `uneven`; ranges cover both commits. Only the model's silent row was measured after the third, at 0702cd1.

Settings are the defaults unless a row says otherwise, and guests are processes. A figure is the worst guest's, as the range of three or more runs with fresh seeds. Misses are in **bold**.
True error is taken at the far end of a [bracket](../docs/report.md#how-a-reading-is-judged), so even a perfect clock shows 41 to 90 ns at p99 and 120 to 130 ns at worst.
No reading was wrong in any run. Recovery broke its promise once in `ferrowind`, and in a crowd on too few cores; each is told under its table.

### A plant's host through its faults (`ferrowind`)

[ferrowind.toml](../scenarios/ferrowind.toml) takes 24 guests through stalls, a saturated ring, a crash, pauses and a 6 s outage. It declares floors just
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

Errors miss their targets in two ways. A saturated ring delays the daemon's stamps by more than it can time, which moves every guest on the ring alone by [50 to 90 ns](precision.md#with-the-sleeping-daemon).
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
The peers' errors carry no bracket, so cotime's are from its middle. ptp4l runs free, so its figure is of raw samples. [The method](peers.md) has the rest.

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

The target is within 1 µs of a spin loop in the same run. The p99 is the length of one interruption by the kernel or the hypervisor, [for either contender](actuator-wait.md#the-tail-is-the-machines).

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

Both draw outages longer than an own oscillator can ride out, and some drawn paths never allow a proof. Over many more draws, about one path in 5,000 has an avoidable dropout; [the seeds are listed](policy.md).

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

With the shipped [chrony configuration](../docs/chrony.md), an emulated guest's system clock stayed within 143 ns of cotime's UTC, by comparisons good to about 270 ns. It was back within 1 µs
0.89 s after a marked pause (`tests/utc/test_chrony_in_vm.py`, once, at commit 880e8e6).

### One Prometheus for 400 hosts

`bench/fleet_metrics/run.py --minutes 3 --speed 1`, once, with Prometheus 2.42 on 4 cores at commit a8505fc. It held 441,578 series on 0.46 cores and 1,458 MiB.
No scrape failed, the slowest panel took 0.2 s at the median, and the alerts named exactly the eight faulty guests.

## The last runs

At 567a7d1, one run each: `reads`, `peers`, `outage/daemon`, `paths`, `cpu/256` and the commands, which docs/performance.md gives. `peers` ran through, so its earlier failures were the time limit that we had set, most likely.
Shared ferrowind had a p99 of 109, 107 and 223 ns in three runs, and 239 in one before. 0.3.0 had 101 to 117 in six. So the usual run is level with 0.3.0, and about one in three has a guest with twice the error. That is not traced.
