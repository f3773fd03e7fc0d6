# Against the baseline

Both builds ran this checkout's suite (`scripts/bench --prefix`), in turn, three times each, on an idle 32-vCPU AMD EPYC
VM. That was done twice: against d64f13f, and against c63e6ab. No promise broke. Figures are the worst guest's.

| ferrowind.toml | baseline, six runs | d64f13f | c63e6ab |
|---|---|---|---|
| ring, p99, ns | 207, 235, 235, 207, 203, 263 | 171, 159, 135 | 135, 139, 151 |
| ring, worst, ns | 306, 324, 321, 284, 276, 320 | 244, 269, 222 | 227, 235, 240 |
| ring, SYNCED again, ms | 144, 107, 96, 98, 102, 96 | 82, 83, 87 | 102, 89, 77 |
| default, p99, ns | 179, 171, 191, 191, 159, 195 | 147, 143, 159 | 143, 179, 187 |
| default, worst, ns | 267, 271, 259, 270, 286, 302 | 242, 245, 257 | 228, 357, 246 |
| default, SYNCED again, ms | 97, 87, 87, 85, 89, 99 | 83, 95, 86 | 88, 99, 83 |
| median bound, ns | 319 to 351 | 271 to 311 | 263 to 287 |

| other rows | baseline | later |
|---|---|---|
| median bound with no injected delay, ns | 287 to 343 | 139 to 155 |
| 128 guests resume, ms | 95 to 140 | 74 to 83 |
| p99 in the five dropout cases on the ring, ns | 107 to 303 | 73 to 215 |
| 256 guests, p99, ns | 163 to 219 | 139 to 179 |
| bound after 20 s, µs | 31.8 to 33.0 | 29.4 to 30.2 |
| `cotime_now` on 1 thread; on 16, ns | 28.8 to 29.0; 32.3 to 35.1 | 28.8 to 28.9; 34.3 to 34.8 |

The gains that lie outside the baseline's range are the ring's error, both bounds and the mass resume. The default's error
and recovery on ferrowind.toml overlap it, and reads did not change. The one dropout of all these runs was the later build's,
with 256 guests on the ring.

## After the work on precision

Four more runs each, in turn, against 44702fa. No promise broke, and neither build had a dropout. The baseline keeps its own injector, which
[loses part of the hidden delay](../precision.md#the-injector-lost-part-of-its-delay), so some of the gain is a fairer test.

| | baseline, ring | 44702fa, ring | baseline, default | 44702fa, default |
|---|---|---|---|---|
| ferrowind.toml, p99, ns | 115, 195, 187, 195 | 91, 87, 97, 81 | 159, 125, 187, 199 | 93, 91, 107, 85 |
| worst, ns | 208, 266, 296, 289 | 205, 167, 208, 190 | 245, 218, 264, 263 | 171, 182, 207, 182 |
| SYNCED again, ms | 137, 115, 97, 94 | 92, 89, 93, 94 | 145, 90, 103, 103 | 85, 86, 83, 98 |
| median bound, ns | 327 to 351 | 311 to 375 | 327 to 343 | 335 to 375 |
| 128 guests resume, ms | 97 to 118 | 86 to 91 | 95 to 114 | 87 to 91 |
| 256 guests, p99, ns | 143 to 179 | 93 to 113 | 123 to 163 | 99 to 119 |
| how many of them passed 100 ns | 69 to 175 | 0 to 4 | 24 to 121 | 0 to 7 |
| their slowest boot, ms | 163 to 229 | 336 to 437 | 156 to 227 | 331 to 360 |

An earlier comparison, at 4e28126, had 81 to 123 ns on the ring and 89 to 113 by default. In its worst run the VM waited 186 s for its host. Three runs of 256 guests at ee040c3 had
109 to 171 ns and once 367; that one was not recorded, so we cannot say that the later change at boot cured it.

## What we did not expect

- The baseline's own figures are worse here than on the 8-core VMs of [baseline.md](baseline.md), where its p99 was mostly
  91 to 115 ns. So figures from different machines must not be compared. We did not find out why.
- The baseline had the easier test. Its neighbours could stop for good after a stall of the daemon, so the ring's wait was
  about 300 ns in place of 4 µs in all six of its 256-guest runs and in one of its twelve polled ferrowind runs. The later build's was 4.1 to 4.6 µs in each of its own.
- Halfway, the ring's p99 was 171 to 195 ns, and the default's 121 to 207, after changes that had looked good on replayed traces.
- A first run showed reads from 16 threads at 1.2 times `clock_gettime`, which the busy development machine had hidden by
  slowing both. A loop of additions then showed the cause: threads share physical cores.
- An error target of 100 ns leaves less room than it seems to, since a perfect clock shows 49 to 60 ns through the bracket.

## Release 0.3.0

Each old build ran this checkout's suite in turn with the new one, three times, on own oscillators at 128 Hz. The two pairs ran on different VMs of family 25, so
compare only within a pair. The old builds poll on a core of their own, and the new one sleeps. Values are in run order.

| | 88e7d8e | 5b42fe6 | 0.2.0 | 0a22664 |
|---|---|---|---|---|
| seconds for which the VM's CPUs waited | 4, 222, 215 | 31, 710, 152 in runs 2.7 times as long | 32, 3, 2 | 20, 19, 10 |
| CPU for 24 guests on default settings, % | 120, 142, 148 | 4.2, 8.8, 3.8 | 128, 128, 126 | 6.2, 4.5, 4.4 |
| ferrowind.toml, p99, ns | 219, 143, 125 | 93, 135, 117 | 97, 103, 123 | 109, 97, 135 |
| worst, ns | 304, 231, 286 | 190, 317, 202 | 209, 204, 232 | 207, 225, 238 |
| ring alone, p99, ns | 195, 131, 135 | 167, 151, 127 | 99, 95, 85 | 117, 131, 147 |
| no floors, p99, ns | 151, 147, 167 | 131, 155, 155 | 131, 135, 125 | 131, 151, 135 |
| SYNCED again, ms | 134, 187, 226 | 215, 281, 226 | 88, 95, 90 | 233, 259, 261 |
| mixed load, worst, ns | 344, 229, 486 | 199, 497, 173 | 183, 205, 186 | 183, 187, 195 |
| bursts, worst, ns | 280, 305, 358 | 267, 313, 239 | 273, 315, 170 | 191, 237, 241 |
| bursts on busy cores, worst, ns | 173, 179, 324 | 164, 304, 218 | 354, 311, 190 | 240, 335, 363 |
| 256 guests, p99, ns | 311, 319, 131 | 171, 207, 231 | 151, 103, 131 | 287, 359, 171 |
| they resume, ms | 114, 378, 193 | 186, 414, 191 | 96, 115, 104 | 328, 171, 173 |
| `cotime_now`, 1 thread, ns | 29.4, 34.2, 33.0 | 32.0, 34.2, 31.2 | 29.0, 29.2, 29.2 | 31.2, 31.1, 30.1 |
| 16 threads, ns | 35.2, 35.7, 36.0 | 33.1, 33.5, 32.3 | 31.4, 31.1, 31.3 | 33.2, 33.3, 33.3 |

Against the baseline, only CPU and reads from 16 threads lie outside its range in every run. The errors overlap.

These got worse than in 0.2.0:

- **Recovery** takes 2.5 times as long, by choice: a guest enters SYNCED only with a margin. The simulator is stricter too, since a frozen pause now freezes the agent's sleep.
- **Error on the ring alone, and among 256 guests.** The first is [traced](../precision.md#with-the-sleeping-daemon). The second is not.
- **A read** costs about 2 ns more on family 25, which is just over its target ([read-cost.md](../read-cost.md#after-trust-has-lapsed)).
- **A hidden square wave** costs 696 ns in the model, where it cost 8 ([policy.md](../policy.md)).
- **`status`, `doctor` and a scrape** take 125 ms in place of 10 to 16, since they wait for one round of a guest that now runs 8 a second.
- **`mark` and `provision`** search every process, and took 32 to 45 ms in place of 6 on a busy machine.

The old builds count no dropout in the 6 s outage, so that count cannot be compared. One figure misled us: the report's widest HOLDOVER bound gave 226 µs after 20 s
without a daemon, but that was a boot's first reading. The row now reads the clock at the outage's end.

## Release 0.6.0

The baseline and 3ea7571 ran the latter's suite in turn, three times, on 8 cores of a 32-vCPU AMD EPYC VM. Five full hosts of 3ea7571 ran on the other cores beside both.
The scenarios have own oscillators at 128 Hz. Values are in run order.

| | 88e7d8e | 0.6.0 |
|---|---|---|
| seconds for which the VM's CPUs waited | 0.6, 0.3, 5.1 | 1.2, 9.3, 0.5 |
| CPU for 24 guests on default settings, % | 117, 115, 119 | 5.0, 4.7, 4.3 |
| their worst error, ns | 79, 96, 81 | 60, 64, 65 |
| ferrowind.toml, p99, ns | 131, 127, 105 | 93, 125, 107 |
| the median guest's p99, ns | 103, 99, 85 | 85, 91, 89 |
| worst, ns | 240, 235, 242 | 262, 261, 299 |
| median bound, ns | 335, 375, 343 | 227, 231, 235 |
| SYNCED again, ms | 89, 91, 97 | 219, 214, 222 |
| wait in the saturated ring, µs | 4.1, 4.1, 4.1 | 6.8, 6.7, 6.8 |
| bound after 20 s without a daemon, µs | 31.5, 31.5, 29.9 | 29.4, 29.7, 29.4 |
| 256 guests, p99, ns | 107, 367, 121 | 125, 125, 117 |
| worst, ns | 160, 401, 158 | 189, 175, 161 |
| their slowest boot, ms | 145, 129, 132 | 298, 309, 247 |
| they resume, ms | 172, 197, 161 | 264, 281, 279 |

0.6.0 takes a 25th of the CPU, and proves a bound that is a third narrower. It kept every promise. In the baseline's second run of 256 guests, corrections overshot the limit of 250 ns.

These are worse than the baseline, beyond its range:

- **Boots and recoveries of an idle host** take 1.6 to 2.4 times as long. The baseline polls on a core of its own, and enters SYNCED with no margin.
- **The worst error on ferrowind.toml,** which also misses its target of 250 ns. The later simulator's neighbours queue the ring for longer, but we did not trace whether that is why.

The baseline's report counts dropouts differently, so they are left out. We did not run it on a full host, or time its reads.
