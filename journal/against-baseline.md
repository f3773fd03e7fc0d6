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

## What we did not expect

- The baseline's own figures are worse here than on the 8-core VMs of [baseline.md](baseline.md), where its p99 was mostly
  91 to 115 ns. So figures from different machines must not be compared. We did not find out why.
- The baseline had the easier test. Its neighbours could stop for good after a stall of the daemon, so the ring's wait was
  about 300 ns in place of 4 µs in all six of its 256-guest runs and in one of its twelve polled ferrowind runs. The later build's was 4.1 to 4.6 µs in each of its own.
- Halfway, the ring's p99 was 171 to 195 ns, and the default's 121 to 207, after changes that had looked good on replayed traces.
- A first run showed reads from 16 threads at 1.2 times `clock_gettime`, which the busy development machine had hidden by
  slowing both. A loop of additions then showed the cause: threads share physical cores.
- An error target of 100 ns leaves less room than it seems to, since a perfect clock shows 49 to 60 ns through the bracket.
