# Entering SYNCED with no fixed wait

## The problem

[Streams](streams.md) did nothing for recovery, which stayed at 180 ms. After a marker a clock waited 50 ms to reach its edge, and 100 ms more for its estimate, whatever it had proved.
Trials made beforehand had gained 20 ms by dropping those waits, on a path where the proof took as long. With the margin cut to 25 ms they reached 41 ms, and had dropouts.
Keeping the frequency through a marker gave 5 to 50 ms, and was turned down: a restore or a move may change it.

## The waits had been a margin

We expected dropping them to be free. It more than doubled the dropouts. A guest that enters after 50 ms has often not met its first gap, so it takes a busy host for an idle one, and enters with 200 ms.

The table is in virtual time, on the same seeds, with 8 guests a host and a pause every 4 s. *G* is the longest gap seen. The times are the worst guest's mean over a boot and four pauses, in ms.
On the *full* host a guest is away 60% of the time, for 3 to 12 ms. *Crashes* adds a daemon that is dead for 350 ms of each second, on 40 hosts. The *harsh* loads are [the earlier three](crowds.md#the-margin-to-enter-with), on 200 hosts each.

| | idle | full | dropouts: crashes | harsh | |
|---|---|---|---|---|---|
| before: 200 ms, or after a gap 400 ms and G / 2 | 173 | 181 | 0 | 39, 178, 45 | |
| with streams, as in all rows below | 173 | 178 | 0 | 14, 113, 23 | |
| no waits, as in all rows below | 82 | 138 | 0 | 38, 226, 99 | |
| ... with all of G | 82 | 140 | 0 | 34, 204, 96 | |
| 200 ms and 4 G, up to the old rule | 82 | **101** | **255** | 49, 340, 209 | meets the target of 100 ms, by dropouts |
| always 400 ms and G / 2 | 142 | 150 | 0 | 27, 175, 54 | slow paths always need the trial: 17% more time outside on drawn paths |
| 400 ms and G / 2, or with no gap 400 ms less the time watched | 116 | 146 | 0 | 28, 185, 61 | |
| ... with all of G | 116 | 149 | 0 | 24, 163, 59 | lone rounds take 560 ms, where a test allows 500 |
| **... with G / 2, and the wait kept for old evidence** | **116** | **146** | **0** | **27, 182, 61** | kept |
| ... and the clock leaves its edge at a margin of 200 ms, which saves a round | 108 | 137 | | 43, 220, 85 | |
| the old margin, entering straight from the edge | 75 | 129 | 0 | 79, 319, 136 | errors of up to 875 ns, not 378 |

The kept rule seemed to spend what streams gained under the harsh loads, and no more: 270 dropouts, where there were 262. The checker calls 8 of them avoidable, where it called 3. [More seeds](#the-review) showed that it spends more.

**A full host cannot have 100 ms and the margin too.** An own oscillator's bound may grow by 2.2 ppm if 890 ns of room are to last 410 ms. Its envelope takes 0.27 of that, so a round trip of 220 ns needs 115 ms of evidence.
The first round and the last two each wait for the core besides. Every rule that came nearer did so with a shorter margin.

**One wait stays.** After a long outage the frequency is still proved, so the first round has the margin. But the estimate is stale, and the first rounds are cold.
With no wait the clock was SYNCED while 110 to 120 ns off, where it had been within 20, and two tests failed. So evidence that is over 400 ms old still needs 100 ms of new rounds. That is no longer than a marker now takes.

## Live

Twelve guests on 4 cores of a busy VM, half of each kind of oscillator, in three alternating runs of four pauses. The daemon had no extra weight. There was no dropout, and no overshoot above 53 ns.

| ms from the resume | 0.5.0 | streams | and this rule |
|---|---|---|---|
| idle: the median guest | 181 to 187 | 182 to 187 | 94 to 105 |
| ... the last | 185 to 214 | 189 to 211 | 101 to 152 |
| full: the median guest | 188 to 195 | 190 to 195 | 143 to 165 |
| ... the last | 202 to 241 | 198 to 221 | 156 to 205 |

The Sync was streamed for 500 ns in those. With 1 µs, one run of the full host gave 129 ms for the median guest, and 156 to 173 for the last.

## On fresh seeds

Both changes together, against the commit before them. Every promise held. Lanes with floors were still streamed then, which [we undid](streams.md#what-is-streamed) because of the rows for `ferrowind.toml`.

| | before | after |
|---|---|---|
| 2,000 drawn paths, virtual: dropouts, none avoidable; mean time outside | 5,896; 5.38 s | 5,857; 5.21 s |
| ... the worst error; the furthest crossing of the truth | 836; 221 ns | 855; **499** ns |
| harsh loads, virtual: dropouts; avoidable | 40, 169, 68; 4 | 38, 183, 72; 9 |
| `hidden-asymmetry.toml`, one live run: median bound; time outside | 125 ns; 9.4 s | 83 ns; 9.2 s |
| `ferrowind.toml`, two live runs: p99 and worst error, ns | 103, 236; 91, 203 | 251, 457; 117, 235 |
| ... on the ring alone | 151, 303; 151, 289 | 375, 475; 183, 256 |
| its path with 8 guests and four pauses, four live runs: p99; worst | 97 to 109; 162 to 200 | 97 to 139; 153 to 211 |
| ... on the ring alone | 139 to 167; 195 to 228 | 147 to 171; 204 to 229 |

The whole scenario had 24 guests on 4 cores, and the machine's load doubled between the first pair of runs on each path. The short runs had a quiet machine.
The checker excuses the crossing of 499 ns, which its rules allow only where no clock could know the truth. We blamed an earlier move to the estimate, [wrongly](#the-review).

With no stream beside floors, the errors and the bound of `ferrowind.toml` in virtual time are the same as before. One live run had a p99 error of 101 ns, and 204 at worst.
Three alternating short runs had 89 to 115 and 142 to 176 ns, against 87 to 135 and 152 to 187. Their median guest recovered in 154 to 178 ms, against 182 to 185.

## The review

**The crossing of 499 ns was luck.** It is guest 2 on drawn path 84120032, which also gave the 221 ns. The last 1,300 paths of that run had none above 5 ns.
That path hides 7.2 µs in 98% of requests, and 953 ns in every reply. The checker finds no clean sample in the whole run, and excuses the crossing for that.
The excuse is fair: no interval is narrower than 1,406 ns, and no guest is ever SYNCED. With the wait of 100 ms put back, the crossing is still 499 ns.
On 60 other seeds of that path the furthest was 1,320 ns before, 1,679 with streams, and 1,256 with this rule too.

**The dropouts were not luck.** These are the three harsh loads on 1,000 hosts each, from seed 55000000.

| | dropouts | in all | avoidable |
|---|---|---|---|
| before | 195, 835, 328 | 1,358 | 21 |
| streams of 500 ns, and the old rule | 98, 550, 191 | 839 | 14 |
| the kept rule | 179, 905, 398 | **1,482** | **44** |
| ... with all of G | 141, 793, 356 | 1,290 | 38 |
| ... and always 400 ms | 141, 761, 314 | 1,216 | 36 |

So under these loads the two changes give 9% more dropouts, and 7% less time outside SYNCED. Four hosts of the second load recover late, in up to 3.66 s. They are the same four before and after.

A longer margin hardly moved the avoidable ones, so they had another cause. All were still proved, and the four that we traced were on a shared oscillator, within 170 ms of its first round.
That proof starts from the interval at the end of the first round. No frequency is proved by then, so the interval has widened by 20 ns for each microsecond since the quickest exchange: from 205 ns to about 285.
The young margin is therefore a sixth shorter than the exchanges allow. The flaw is older than this rule, which enters while it still matters.

The proof now starts from that round's own limits too. The same hosts have 173, 911 and 399 dropouts, of which 6 are avoidable.

## Remembering the gaps

The extra dropouts came from guests that proved their margin between two gaps. A marker had wiped out their longest gap, though they had watched the same host for seconds before it.
A marker voids what is known of the counter, but says nothing of the host's load. So we tried keeping the gaps. Each row is the three harsh loads on 400 hosts, from seed 1. experiments/streams has those loads, and most of the rules in `gap-memory.patch`.

| | dropouts | in all | the worst guest's mean time outside, s |
|---|---|---|---|
| no memory | 70, 361, 149 | 580 | 3.32, 3.83, 2.76 |
| no memory, and all of G | 54, 321, 133 | 508 | 3.37, 3.87, 2.80 |
| the longest gap, fading with a time constant of 3 s | 44, 225, 74 | 343 | 3.41, 3.99, 2.94 |
| ... of 10 s | 38, 214, 68 | 320 | 3.43, 4.01, 2.98 |
| ... fading in 32 times its length | 38, 214, 68 | 320 | 3.43, 4.01, 2.98 |
| three times the mean gap, weighted by time | 27, 177, 64 | 268 | 3.52, 4.16, 3.06 |
| **the longest that came twice, fading in 32 times its length** | **41, 223, 75** | **339** | 3.41, 4.00, 2.95 |
| ... and all of it, not half | 23, 171, 59 | 253 | 3.55, 4.18, 3.14 |

The longest gap alone would let one restart of the daemon slow the next recovery on an idle host, which a test forbids. With all of the gap, lone rounds took 516 to 531 ms, where a test allows 500.
The length of the memory hardly matters. The full host was unchanged. With crashes the worst error fell from 358 to 70 ns, and the time outside rose by 7%.

On fresh seeds, from 91000000:

| | 0.5.0 | no memory | kept |
|---|---|---|---|
| the harsh loads, 400 hosts each: dropouts | 87, 368, 123 | 66, 349, 123 | 39, 222, 63 |
| the second, on 3,000 hosts: dropouts; avoidable | 2,690; 24 | 2,640; 4 | 1,667; 4 |
| ... mean time outside, s | 4.07 | 3.83 | 4.00 |
| ... hosts with a recovery of over 3 s | 8 | 6 | **7** |
| 300 drawn paths: dropouts, none avoidable | 865 | 861 | 861 |
| an idle host's slowest recovery, ms | 176 | 128 | 128 |

So it saves a third of the dropouts, and one host more in 3,000 is late: seed 91000186, with 3.12 s. Under that load, guest and daemon both run for only a sixth of the time.
