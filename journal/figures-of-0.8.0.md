# The figures of 0.8.0

Every goal of this release was measured in turn with 0.7.0 (9da0c2ea), three times each, and ferrowind.toml also with the baseline (88e7d8e). 0.8.0 was aa4235be, with a few more cases in the suite. [Performance](../docs/performance.md) has the methods.
A cell has its runs in order, and misses are in **bold**. No reading was wrong in any run.

**Of the fourteen goals, three are met:** no lost cycle, no dropout with the daemon gone, and the whole margin at once. The time after a pause is met at the median for 24 guests, and missed for 256. The other ten are missed.

## The machines

Each series had a fresh cloud VM with 32 vCPUs of an AMD EPYC of family 25, and Linux 6.18. This checkout's suite measured both sides, by `--prefix`. Figures of different series must not be compared.

| series | CPU seconds stolen in each run: the old release | 0.8.0 | a run's length, s |
|---|---|---|---|
| the cell, controllers, reads and small hosts | 189; 5; 1 | 43; 10; 36 | 230 |
| crowds of 512 and more | 8; 5; 5 | 10; 4; 3 | 250 |
| the 256 again, and three traced hosts | 2; 0; 0 | 2; 11; 0 | 39 to 176 |
| 336 pauses | 0.3; 0.1; 0.1 | 0.2; 0.1; 0.1 | 69 |
| the baseline | 0.2; 0.1; 0.1 | 0.1; 0.5; 0.1 | 52 |

`cell`, `cycles`, `goal/reads` and the crowds ran alone. The rest of the first series ran four at a time: ferrowind.toml and the firing on 8 cores, the hosts of 24 on 10, the loops and the 256 on 6, and the peers on 8.
The floor of a round is the CPU time of an empty `nanosleep` at 128 Hz beside a busy loop, over 3 s. It was 12.9, 14.8, 16.8, 14.0, 13.6 and 10.9 µs. The floors for CPU are that times the rounds at the full rate.

## The goals

| goal | target | floor | 0.7.0 | 0.8.0 | verdict, and what limits a miss |
|---|---|---|---|---|---|
| TAI cycles lost, of 3.3 million | 0 | | **588,553**; **597,692**; **598,201** | 0; 0; 0 | Met, with [the standby](standby.md) |
| the worst guest's dropouts with the daemon gone for 30 s: own oscillators | 0 | | **1**; **1**; **1** | 0; 0; 0 | Met, likewise. 0.7.0 was out for 28.5 s |
| ... on a steered reference | 0 | | † **all 24**, three times | 0; 0; 0 | Met, likewise |
| hold-ups over 20 µs a second, of the worst 1 kHz loop that sleeps | 0 | 300 to 390 of the machine's own | **3.2**; **3.1**; **3.1** | **0.8**; **0.4**; **1.1** | Missed. [Flushes and short sleeps](slack.md#what-limits-the-misses); these runs were not traced |
| ... the longest, µs | 20, and never 50 | | **159**; **771**; **324** | **690**; **631**; **983** | Missed, and twice 0.7.0's at the median. Time that is stolen during an agent's turn counts as ours |
| ... of a loop that never sleeps | 50 | 11 to 17 | **7,676**; **5,068**; **5,832** | **4,918**; **5,588**; **4,863** | Missed. [Rounds that wait for a late daemon](slack.md#what-limits-the-misses) |
| an agent's CPU for a round beside loops, the daemon on a free core, µs | 15 | 11 to 17 | **153**; **142**; **116** | **161**; **144**; **117** | Missed, with no gain. [The wait for the first answer](free-core.md#what-limits-the-round) |
| ... the daemon also on the loops' cores | 15 | 11 to 17 | **244**; **226**; **144** | **133**; **101**; **150** | Missed. [The new way of meeting lost](meeting.md#the-decision) |
| CPU, %: 24 own on 8 | 30 | 3 to 5 | **59**; **59**; **59** | **56**; **53**; **52** | Missed, at 0.90 of 0.7.0's. [Spinning and the responders](meeting.md#what-limits-the-misses) |
| ... 512 own on 32 | 263 | 71 to 110 | **536**; **496**; **521** | **332**; **305**; **299** | Missed, at 0.59. Both releases make only 64 rounds a second |
| ... 1,024 shared on 8 | 68 | 9 to 14 | **132**; **136**; **137** | **130**; **117**; **114** | Missed, at 0.86. At 8 Hz [each round is a full, cold one](reviews/cheap-round-figures.md) |
| SYNCED after a pause, shared, ms: 24 on 8 | 50 | 19 to 34 in a trial | **148**; **187**; **125** | 37; **51**; 45 | Met in two runs of three |
| ... 256 on 4 | 100 | 37 to 67 in a trial | **276**; **249**; **245** | **161**; **185**; [none](#a-pause-that-gave-no-figure) | Missed. [The last wait for a core](stated-rate.md#results) |
| the least margin then, s: 24 on 8 | 30 | | **1.00**; **0.67**; **0.73** | 30; 30; 30 | Met, by [the stated rate](stated-rate.md) |
| ... 256 on 4 | 30 | | **0.90**; **0.75**; **0.58** | 30; 30; 29.9 | Met. A margin falls by up to 125 ms between rounds |
| a boot of all, s: 1,024 own on 8 | 2 | 0.37 | **3.08**; **2.61**; **2.41** | **2.97**; **2.93**; **3.07** | Missed. [Starts, and waits for a core](where-the-time-goes.md#080); [the locks are not the cure](boot-without-locks.md) |
| ... 4,096 shared on 32 | 3 | 0.37 | **7.75**; **9.75**; **8.34** | **9.58**; **6.74**; **7.33** | Missed, likewise |
| ... the worst guest's dropouts there | 0 | | **1**; 0; 0 | 0; 0; 0 | Met. The 1,024 had none in either release |
| a read over `clock_gettime`: one thread | 1.25 | 0.76 | 1.25; 1.23; 1.23 | **1.27**; **1.26**; **1.29** | Missed, where 0.7.0 met it. [The locked swap](read-cost.md#members-that-share-a-word) |
| ... each of 16 with its own observer | 1.25 | 0.76 | no such call | **1.55**; **1.54**; **1.53** | Missed. One observer took 1.28, and four 1.29. Sixteen probably [share physical cores](read-cost.md#sixteen-threads) |
| ... four members, 50,000 a second each, ns | 110 | 21 for timing it | **226**; **204**; **216** | **145**; **151**; **133** | Missed. A cache miss, whose cost [depends on how near the vCPUs are](read-cost.md#members-that-share-a-word) |
| true error on ferrowind.toml, ns: p99 | 100 | 41 to 51 | **155**; **147**; **127** | **171**; **143**; **113** | Missed. Not traced beyond the floor |
| ... worst | 250 | 120 to 130 | **266**; **273**; 250 | **295**; **267**; **253** | Missed here, and met [on a quieter machine](#against-the-baseline) |

† 0.7.0's simulator has no steered reference. So a daemon with `--reference tai --steering-limit-ppm 1` and 24 agents ran on the development machine, and `cotime now` read each clock 29 s after the daemon was killed. 0.8.0 with no standby did the same there.

The targets for CPU are half of 0.7.0's. That of the 1,024 was set as 80, from a machine on which 0.7.0 took 160, and is missed by that figure too.

## What must not get worse

| | 0.7.0 | 0.8.0 | verdict |
|---|---|---|---|
| CPU of any host | [below](#every-full-host) | | Held at every median. **One run of 4,096 took 1,319%,** above all three of 0.7.0's |
| ... an idle host of 24 shared, % | 4.7; 5.1; 5.0 | 4.5; 4.9; 4.7 | Held |
| worst error, ns: 24 loops that sleep | 131; 125; 118 | 169; 184; 167 | **Worse** |
| ... loops of 1 to 8 kHz | 136; 145; 128 | 155; 176; 169 | **Worse** |
| ... loops that never sleep | 111; 107; 148 | 149; 138; 156 | Higher at the median, with overlap |
| ... 512 own | 145; 165; 158 | 186; 165; 184 | **Worse** |
| ... 1,024 own | 139; 137; 139 | 163; 166; 155 | **Worse** |
| ... 4,096 shared | 471; 417; 390 | 322; **539**; 302 | Lower at the median, but one run passed 500 |
| ... the other four full hosts, and ferrowind.toml | | | Within 0.7.0's range, or below it, at the median |
| ... the traced hosts, once each: loops; 1,024 own | 143; 148 | 251; 246 | **Worse.** The three others were within 21 ns |
| p99 error on an idle host with no faults, ns: shared | 25; 29; 43 | 15; 15; 15 | Better |
| ... own | 56; 51; 61 | 39; 40; 37 | Better |
| ‡ an outage of 30 s with no standby: the worst own oscillator's time outside SYNCED, s | 28.667; 28.661; 28.666 | 28.680; 28.664; 28.670 | 3 to 13 ms longer |
| ... ferrowind.toml's outage of 6 s, live | 5.24; 5.45; 5.24 | 5.41; 5.35; 5.23 | Held |
| ‡ ... a shared oscillator stays SYNCED for, s | 28.88 | 28.88 | Held |
| ‡ hosts with an avoidable dropout, of 1,000 drawn paths | 0; 2; 2 | 1; 1; 3 | 5 against 4, which three runs cannot tell apart |
| ‡ ... with any dropout | 553; 571; 544 | 553; 565; 546 | Held |
| ‡ an unannounced jump is seen after, ms: shared; own | 123; 6 | 123; 6 | Held. An own oscillator's change of 3 ppm takes 108 ms, against 100 |
| a cycle's ticks over 100 µs apart, %: 1 kHz | 0; 0.08; 0.03 | 0; 0.03; 0.03 | Held |
| ... 4 kHz | 0.01; 0.03; 0.06 | 0.05; 0.01; 0.03 | Held |
| ... 1 kHz under stalls | 1.8; 1.6; 2.0 | 1.6; 1.7; 1.9 | Held |
| ... with a backup thread | 0.17; 0; 0 | 0; 0; 0 | Held |
| a cycle's median lateness at 1 kHz, ns | 1,291; 1,350; 1,205 | 987; 1,086; 1,043 | Better |
| the skew of four guests in actuators.toml, ns: median | 103; 107; 97 | 111; 117; 143 | **Worse** |
| ... the clocks' part of it | 17; 22; 24 | 30; 30; 24 | **Worse** |
| ... p99 | 9,471; 6,143; 37,887 | 17,407; 16,895; 53,247 | Higher at the median, with overlap |

‡ In virtual time. The three runs began at the fresh seeds 810001, 820001 and 830001. A single figure is from the fixed seeds of test_unannounced.py.

**So the error did get worse,** by 24 to 44 ns at the median, on the four hosts whose own oscillators are crowded or run beside controllers that sleep. [Spot checks](spot-checks.md#what-it-costs) leave the estimate fewer bursts, which is the likely cause. We had thought that [removing their bias](spot-checks.md#the-error-that-rose-and-why) had closed the gap, but that trial was on an idle host. We did not trace these runs.

These are not on that list, and are worse beyond 0.7.0's range too:

| | 0.7.0 | 0.8.0 |
|---|---|---|
| 512 own: SYNCED after a pause, s | 0.26; 0.25; 0.25 | 0.34; 0.31; 0.51 |
| hold-ups over 20 µs of 24 loops that never sleep, in 5 s | 17,984; 17,577; 17,905 | 19,039; 20,640; 18,570 |
| a read over `clock_gettime`: 4 threads on one handle | 8.7; 8.1; 8.1 | 12.0; 10.6; 12.9 |
| ... 16 | 30; 30; 31 | 43; 43; 46 |
| ferrowind.toml: the median bound, ns | 227; 219; 219 | 243; 231; 235 |

The reads are [the price of a cheaper paced read](read-cost.md#members-that-share-a-word). The others were not traced.

## A pause that gave no figure

In the third run of `resume/256-on-4`, the suite waited 20 s in vain for every guest to enter SYNCED after the pause. Yet it counted no dropout and no time outside SYNCED, and every guest reported a margin of at least 29.9 s.
A guest that had left and stayed out would have counted as both. So all were SYNCED, and the watcher never saw at least one of them outside.

It visits each clock every 5 ms, and a guest can now be back in two rounds. So we suspected that the watcher had come too late, but that run's logs were not kept.

So a later series ran that case alone, three times in each of three runs:

| | 0.7.0 | 0.8.0 |
|---|---|---|
| 256 on 4: SYNCED after a pause, ms | **272**; **261**; **226**; **262**; **266**; **261**; **196**; **239**; **291** | **167**; **147**; **183**; none; **140**; **119**; **126**; **130**; **169** |

It happened once more, and the watcher's log showed five guests that it had never seen outside SYNCED. A guest that ignored its marker would look the same, and that would be a serious bug.
So a last series paused such hosts 336 times for each release, four hosts at a time. In every second pause the guests stayed stopped for 50 ms after the marking, so that the watcher could not lose the race.

| pauses in which a guest was never seen outside SYNCED, of 168 | 0.7.0 | 0.8.0 |
|---|---|---|
| resumed as soon as `cotime mark` returns, as in the suite | 0 | 2, with one guest each |
| resumed 50 ms later | 0 | 0 |

With the wait, every guest was seen outside before it resumed. The two other pauses were those in which the watcher came latest: 13 ms after the resume, against 11 at most in the rest. Every guest was SYNCED again when checked, a second after each resume.
So we take it for a race in the benchmark, which `FullHost.pause` still has. That wait would remove it.

## Against the baseline

ferrowind.toml is the same file in both. The default and the ring alone ran side by side, on 8 cores each. No promise broke.

| | target | 88e7d8e | 0.8.0 | the ring alone: 88e7d8e | 0.8.0 |
|---|---|---|---|---|---|
| true error, p99, ns | 100 | **207**; **223**; **263** | **119**; **143**; **139** | **215**; **227**; **215** | **159**; **155**; **143** |
| ... worst | 250 | **278**; **311**; **349** | 224; 235; 215 | **319**; **283**; **279** | **255**; 243; 215 |
| ... the median guest's p99 | | 87; 109; 101 | 90; 97; 95 | 115; 111; 107 | 131; 135; 133 |
| median bound, ns | | 351; 367; 335 | 223; 235; 231 | 351; 351; 327 | 251; 251; 247 |
| SYNCED again, ms | 250 | 85; 88; 93 | 225; 229; 223 | 94; 85; 94 | 233; 227; 208 |
| wait in the saturated ring, µs | | 4.2; 4.1; 4.1 | 5.6; 5.9; 5.9 | 4.1; 4.0; 4.1 | 4.2; 4.2; 4.2 |

The worst guest's error and the bound are better, beyond the baseline's range. Two things are worse. Recovery takes 2.5 times as long, since a guest [enters SYNCED only with a margin](entering.md). On the ring alone, the median guest's p99 is a fifth higher.
0.8.0 had one dropout in each run, in the outage of 6 s, and none was avoidable. The baseline [does not count that one](reviews/against-baseline.md#release-030).

## Every full host

These are the cases `round/*/lane`. They worked for 6 s with 24 guests, for 3 s with 4,096, and otherwise for 5 s. Times are held against the promised 3 s, except the boot of 1,024 own oscillators.

| | 0.7.0 | 0.8.0 |
|---|---|---|
| 24 own on 8: boot, s | 0.28; 0.21; 0.28 | 0.21; 0.20; 0.34 |
| ... pause | 0.13; 0.15; 0.14 | 0.14; 0.14; 0.13 |
| ... restart | 0.17; 0.17; 0.18 | 0.17; 0.18; 0.16 |
| ... CPU, % | **59**; **59**; **59** | **56**; **53**; **52** |
| ... an agent's CPU for a round, µs | 148; 147; 150 | 133; 126; 121 |
| ... worst error, ns | 105; 124; 104 | 94; 110; 99 |
| 512 own on 32: boot, s | 1.04; 1.23; 1.14 | 1.51; 1.01; 0.84 |
| ... pause | 0.26; 0.25; 0.25 | 0.34; 0.31; 0.51 |
| ... restart | 0.30; 0.47; 0.33 | 0.29; 0.43; 0.36 |
| ... CPU, % | **536**; **496**; **521** | **332**; **305**; **299** |
| ... an agent's CPU for a round, µs | 134; 122; 129 | 74; 67; 65 |
| ... worst error, ns | 145; 165; 158 | 186; 165; 184 |
| 1,024 shared on 8: boot, s | 2.26; 2.05; 2.61 | 1.92; 2.07; 2.26 |
| ... pause | 0.46; 0.41; 0.60 | 0.28; 0.27; 0.26 |
| ... restart | 0.63; 0.53; 0.60 | 0.58; 0.60; 0.59 |
| ... CPU, % | **132**; **136**; **137** | **130**; **117**; **114** |
| ... an agent's CPU for a round, µs | 122; 126; 124 | 118; 105; 104 |
| ... worst error, ns | 165; 150; 147 | 146; 155; 146 |
| 1,024 own on 8: boot, s | **3.08**; **2.61**; **2.41** | **2.97**; **2.93**; **3.07** |
| ... pause | 0.44; 0.52; 0.44 | 0.54; 0.54; 0.45 |
| ... restart | 0.56; 0.58; 0.67 | 0.69; 0.70; 0.60 |
| ... CPU, % | 409; 439; 414 | 363; 366; 341 |
| ... an agent's CPU for a round, µs | 104; 114; 106 | 89; 90; 84 |
| ... worst error, ns | 139; 137; 139 | 163; 166; 155 |
| 4,096 shared on 32: boot, s | **7.75**; **9.75**; **8.34** | **9.58**; **6.74**; **7.33** |
| ... pause | 2.77; **4.37**; 2.94 | 1.86; 1.47; 2.69 |
| ... restart | 1.97; 2.47; 2.28 | **3.07**; 2.78; 2.06 |
| ... CPU, % | 727; 1,148; 1,105 | 1,319; 541; 523 |
| ... an agent's CPU for a round, µs | 192; 297; 288 | 341; 133; 127 |
| ... worst error, ns | 471; 417; 390 | 322; **539**; 302 |
| 24 own beside loops of 90%, the daemon on a free core: boot, s | 0.95; 0.85; 0.77 | 1.01; 1.21; 0.96 |
| ... pause | 0.26; 0.21; 0.16 | 0.31; 0.17; 0.19 |
| ... restart | 0.21; 0.22; 0.23 | 0.22; 0.27; 0.25 |
| ... CPU, % | 72; 75; 75 | 66; 65; 59 |
| ... an agent's CPU for a round, µs | **153**; **142**; **116** | **161**; **144**; **117** |
| ... worst error, ns | 114; 115; 100 | 99; 95; 109 |
| ... and also on the loops' cores: boot, s | 1.77; 0.88; 0.94 | 1.69; 1.48; 1.13 |
| ... pause | 0.43; 0.50; 0.22 | 0.16; 0.25; 0.20 |
| ... restart | 0.48; 0.45; 0.33 | 0.22; 0.26; 0.28 |
| ... CPU, % | 66; 65; 63 | 59; 58; 62 |
| ... an agent's CPU for a round, µs | **244**; **226**; **144** | **133**; **101**; **150** |
| ... worst error, ns | 293; 250; 103 | 147; 171; 116 |

**0.8.0 broke the promise of 3 s** in every boot of 4,096, in one restart of 4,096, and in one boot of 1,024 own oscillators. That is [a known issue](bugs/crowd-boots-late.md). No agent was killed by its watchdog, which [had happened](reviews/cheap-round-figures.md#4096-guests) on a VM that lost much time.

## The controllers, and the cell

| | 0.7.0 | 0.8.0 |
|---|---|---|
| 24 loops of 1 kHz that sleep, in 10 s: hold-ups over 20 µs | 552; 607; 533 | 33; 32; 74 |
| ... over 50 µs | 160; 200; 103 | 21; 16; 19 |
| ... the host's CPU, % | 142; 135; 120 | 100; 96; 109 |
| ... an agent's CPU for a round, µs | 127; 120; 107 | 80; 76; 87 |
| 24 loops of 1 to 8 kHz, in 5 s: over 20 µs | 478; 518; 397 | 302; 186; 313 |
| ... the worst loop's, a second | 9.6; 18.6; 8.4 | 19.6; 7.6; 17.2 |
| ... over 50 µs | 118; 115; 88 | 100; 55; 78 |
| ... the longest, µs | 383; 1,510; 1,210 | 1,004; 606; 981 |
| ... the host's CPU, % | 150; 154; 133 | 109; 112; 110 |
| 24 loops that never sleep, in 5 s: over 50 µs | 16,848; 16,585; 16,609 | 14,949; 15,583; 14,398 |
| ... the host's CPU, % | 140; 139; 132 | 112; 110; 116 |
| loops of 90%, the daemon on a free core: over 50 µs, a second | 6.6; 6.8; 4.9 | 5.6; 5.8; 5.8 |
| ... the longest, µs | 23,831; 24,320; 36,709 | 21,703; 27,350; 39,197 |
| ... the daemon also on their cores: over 50 µs, a second | 188; 183; 94 | 149; 143; 151 |
| ... the longest, µs | 35,699; 20,726; 14,377 | 39,287; 3,327; 22,780 |
| the cell's cycles lost to the daemons' crash | 2,705; 2,446; 3,018 | 0; 0; 0 |
| ... their upgrade | 3,142; 3,906; 2,835 | 0; 0; 0 |
| ... their hang of 3 s | 220,286; 222,447; 223,198 | 0; 0; 0 |
| ... their absence of 5 s | 362,420; 368,893; 369,150 | 0; 0; 0 |
| ... any other failure | 0; 0; 0 | 0; 0; 0 |
| from a host's death to the last moved axis's first cycle, s | 0.27; 0.20; 0.20 | 0.28; 0.22; 0.23 |
| an idle standby's CPU, % | | 1.02; 0.81; 0.76 |

## Not measured

These were not measured again: the cell with shared oscillators, full hosts with a ring, a VM's move, `cotime run`, and the calls from C++ and Python. [The manual's earlier page](reviews/earlier-figures.md) has their last figures.
No run lasted long enough to show a rare dropout or hold-up, and no guest was a VM.
