# The tails that glancing left

## The problem

With [responders that glance](responders.md), a full host worked, but three things were still wrong.

1. On an idle host, one shared-oscillator run in three had a guest with twice 0.3.0's error, and the typical guest was 10 to 15 ns worse.
2. On 2 full cores, 3 of 528 recoveries took over 3 s.
3. 256 guests on 4 cores sometimes took over 3 s to boot, which failed CI.

We had blamed all three on near and far responders taking turns, and on scarce CPU. That guess was mostly wrong. What found the causes was a trace of every exchange and round,
with the truth read beside it, in both releases, and a replay of those traces through the real synchronizer. Each variant below is a switch in `experiments/responders/tails.patch`, which applies to e3f546b.
The machines were 8-vCPU VMs. Their speed drifts by a third within minutes, so variants ran in turn on one machine.

## One round that bent the line

The replay repeated a live error of 338 ns, and showed one early round that lay 665 ns off the line, with a round trip of 269 ns and so a great weight.

A round's exchanges were carried to a common moment at the middle of the proved frequency. Just after a marker that interval is 2% wide, and its middle was at -4,157 ppm.
Over the 120 µs for which the first exchange had waited, that is 500 ns. In 0.3.0 a first exchange seldom waited, which hid the fault.

Each exchange now ages by the whole interval, as in the proof. A doubtful round comes out wide, and so counts for little.

| worst error of 270 replayed stretches, ns | median | 99th percentile | greatest two |
|---|---|---|---|
| before | 54 | 100 | 200, 356 |
| after | 55 | 100 | 100, 110 |

## A young line

What was left came in the first second after a resume, when a guest had already slowed to 8 Hz and a few near rounds set the slope. The period is now at most 1/N of the line's age.
These are 1,343 starts of 5 s, replayed from a 128 Hz recording.

| N | rounds | worst error: median; 96th percentile, ns |
|---|---|---|
| as before | 84 | 84; 132 |
| 8 | 91 | 79; 118 |
| 16 | 114 | 74; 105 |
| **32** | 175 | 69; 99 |
| 64 | 277 | 65; 98 |
| never slow down | 629 | 64; 98 |

Starting from the old slope would cost no rounds, but is wrong if the pause changed the rate. We did not build it.

## Guests in step

A round's midpoint had a longer tail than in 0.3.0, towards the host only. Two things caused it. The first exchange now waits for a responder, and the second finds it cold, which left two good ones of four.
And 80% of exchanges came while another guest's was being served. Those were lopsided by 160 to 220 ns at the median, and the others by 85 to 100. Two guests fall into step, so that *every* request of both waits.

One run of ferrowind.toml on each of two machines, with own oscillators. The figure is the median guest's p99 error; 0.3.0 gave 94 to 95 and 71 to 83 beside them, or 89 on the third machine.

| change, by itself | ns | verdict |
|---|---|---|
| none | 108 to 109; 92 | |
| one responder serves for 125 ms at a time | 106; 72 | the samples were no better, so taking turns was not the cause |
| responders wake 90 µs early | 111; 76 | no change in the samples |
| Sync goes out before Delay_Resp, to shorten the service | 109 (third); 93 | none |
| that, and places of 32 µs | 105 (third); 89 | none: wake-ups vary by more than a place |
| ten exchanges | 95; 67 | helps, by giving more draws |
| a guest has the lanes to itself for one exchange | 103 (third); 83 | too few |
| ... for its whole burst | 85 (third); 83 | the best samples, for 12 to 25% more CPU on an idle host, and slower crowds |
| **... for two exchanges, of nine** | 87 (third); 75 | kept, for 3 to 10% more CPU |

With all three changes, 28 fresh runs on shared oscillators gave the worst guest a p99 of 107 ns (71 to 131) and a worst error of 184 ns (162 to 217).
Seven runs of 0.3.0 between them gave 131 (73 to 263) and 218 (176 to 417). So 0.3.0 had such outliers too, which three runs had not shown.

## A daemon that had spent its share

On 2 cores the daemon is one group of 25, so it may have 8% of a core, and it used 7.6%. It was therefore often in debt to the scheduler, and away for tens of milliseconds.
Half of the rounds that were left were *cut*: the responder that woke first was on the guest's own core, and took it away for 40 ms.

| 24 guests on 2 cores | rounds good; cut; unanswered, % | gap between good rounds, p99, ms |
|---|---|---|
| before | 44 to 48; 32; 18 to 20 | 381 to 456 |
| two responders, so that the cores alternate strictly | 44; 30; 21 | 404 to 480 |
| that, without the short slice | 30; 18; 48 | 600 to 637 |
| one responder at a time, for 62 ms | 37; 40; 19 | 470 to 477 |
| a glance is taken to cost nine times as much | 47 to 57; 35; 9 to 15 | 271 to 392 |
| **its cost includes how late the responder has been waking** | 58; 34; 7 | 269 to 272 |

We expected the turns of 62 ms to serve each core's guests in every other turn, with a short tail. They did not. Nothing removed the cuts, since no responder can know beforehand who is knocking.
The measured latency needs no tuning, and changes nothing where the daemon has CPU to spare. The guests pay for it: 55% of a core against 44% on own oscillators.
In 168 runs, the slowest recovery was 2.6 s without it and 2.1 s with it. With every change of this page, it was 2.14 s in 234 fresh runs, of which one had a dropout.

Beside real-time loops at half duty on 4 full cores, 5 of 51 runs had a dropout without it, and 1 of 51 with it. That one, and one of the five, were on a machine that lost over 17 s to its hypervisor.
The final product had one in 51 too, on that machine. In six runs of the test itself it had one more, with no time stolen. That is not traced.

## Boots that were queues for a lock

A slow boot was not slow synchronization. Agents made their first round one after another, 50 to 150 ms apart. Kernel stacks, sampled during a boot, showed them waiting for the lock of a *folder*.
Whoever is handed that lock must wait 40 ms for its core, and everyone behind waits too.

The folders were the benchmark's, which kept all clock pages in one, and the simulator's, which made all logs in one. VMs share neither, so we changed the rigs, not the product.
Processes that are guests of one full host should likewise each have a folder for their clock.

One cause was the product's. Until a daemon has written to its region, an agent does not know that it is one of a crowd, so it did not rest. 256 of them woke 24,000 times a second, on the cores that the daemon needed to admit them. They now back off.

| last guest SYNCED after a boot, s: median (greatest) | 24 on 2 cores, benchmark | 256 on 4, simulator |
|---|---|---|
| before | 2.5 (5.5) | 2.5 (3.09) |
| no shared folder | 0.9 (1.7) | 2.5 (3.24) |
| and agents back off | | 2.05 (2.5) |
| and the latency counts | 0.9 (1.3) | 1.8 (2.45) |

The simulator's queue did not form in those twelve runs on quiet machines. On a busy one it formed in two boots of five, which took 4.0 and over 4.5 s.

## A test that had been lucky

A ninth exchange changed the random draws, and a test with few clean samples failed. With eight, 11 of 199 other seeds failed too, with a spike of 350 ns.
A step of delay was not learned if it was under three deviations of the jitter, yet counted as an error of the estimate if it was over almost the same figure. What is seen and not learned now counts as variance: 0 of 199.

## What did not yield

**The ring alone** aims for a p99 of 80 ns. A responder does not look ahead while it serves a request, so we tried two ways to stamp arrivals sooner (`ring.patch`, for 9a1a789). Four machines ran each once.

| p99 error, ns: median and range | worst guest | median guest |
|---|---|---|
| 0.3.0 | 151 (135 to 159) | 111 (108 to 123) |
| as shipped | 147 (143 to 183) | 128 (120 to 147) |
| look ahead after each reply too | 143 (135 to 155) | 128 (124 to 139) |
| only look, for 2.5 µs, after every fourth request | 153 (139 to 171) | 133 (122 to 143) |

Neither gained, so neither stayed. The limit is still the one in [precision.md](precision.md): each look at a saturated ring waits for the neighbours' cache lines.

**An idle host's CPU,** with 24 settled guests on 8 vCPUs, over eight runs of each, or four of the last three:

| | % of a core: median and range |
|---|---|
| 0.3.0 | 5.0 (4.1 to 5.8) |
| as shipped, with the trace on | 8.3 (7.3 to 9.1) |
| responders wake 90 µs early | 7.8 (6.2 to 9.8) |
| places of 32 µs | 6.6 (6.1 to 8.9) |
| two responders | 8.6 (6.8 to 13.4) |
| no short slice | 13 (11 to 14) |
| one responder serves for a second at a time | 13 (11 to 14) |

So the short slice does help a lightly loaded daemon. We think that, with three guests to a core, one often wakes on the responder's own and spins there in vain. Wider places gain a little, but leave room for half as many guests in a period.
