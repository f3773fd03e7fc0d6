# The manual's figures, before 0.8.0 was released

This was the manual's page on performance while 0.8.0 was developed. It also held the figures of 0.7.0 and 0.6.0. [The release's own figures](../figures-of-0.8.0.md) supersede it, wherever they were measured again.

    scripts/bench --brief --seconds 5 round cycles    # as root; --help lists every row

These rows take any release's build by `--prefix`. A smaller machine gets as many guests for each core.

| row | what it measures |
|---|---|
| `goal`, `goal-own` | The hosts that 0.7.0 was measured on, with shared and with own oscillators |
| `round` | A round's CPU time, and the recovery of 24 to 4,096 guests. Cases that end in `lane` have no ring, as a VM on the default carrier has none |
| `cycles` | The cycles that controllers of 1 to 8 kHz lose: ticks and stamps that were not SYNCED, and hold-ups during which a program of cotime's had the core |
| `resume` | How soon settled shared guests are SYNCED after a marked pause |
| `standby` | What a standby costs beside a healthy daemon |
| `cell` | The cycles that three hosts of 24 guests lose on TAI to each failure, with a standby and without |
| `time` | [Where the time goes](../where-the-time-goes.md) in a boot, a pause and a restart. It needs `perf` and the scheduler's tracepoints |

## Method

0.8.0 (1d378dc1) ran in turn with 0.7.0 (9da0c2ea), three times each, on AMD EPYC cloud VMs with 32 vCPUs. Crowds had the machine to themselves, and hosts of 24 ran side by side on separate cores.
Guests are processes, on default settings, and have no ring unless a row says so. Nothing has been measured on KVM.

A figure is the worst guest's. It is the median of the runs, with their range in brackets. Misses are in **bold**, and an empty cell was not measured. CPU is in percent of one core.
[The journal](cheap-round-figures.md) sets the figures beside their floors.

A *dropout* is a guest's leaving SYNCED, other than at its own boot or pause. A *shared* oscillator is the host's crystal, and an *own* one wanders by itself.

A *full host* has no idle core. It boots all its guests, settles, works for 5 s, is paused, and has its daemon restarted. Times are until the last guest is SYNCED.
CPU is that of the daemon and all agents during the work, so it leaves out the first saves. Every clock is checked every few milliseconds.
The daemon has about its packaged weight, and may take a real-time priority.

- **512** have applications that take 12.7 million stamps a second, and fire at 1 or 8 kHz. With no priority, they made 55 to 66% of their ticks.
- **Loops** are 24 guests beside 1 kHz real-time loops that take 90% of each of four cores, at staggered phases. The agents may take a priority too.
- **[ferrowind.toml](../../scenarios/ferrowind.toml)** takes 24 guests on an idle host through stalls, a saturated ring, a crash, pauses and a 6 s outage. It declares the path's minimum delays. Its own oscillators run at 128 Hz, on the lane.

## Recovery, error and CPU

**No guest dropped out on these hosts, and no reading was wrong.** A target for CPU is half of what 0.7.0 took.

| goal | target | 0.8.0 | 0.7.0 |
|---|---|---|---|
| 24 own on 8: boot, s | 0.15 | **0.20** (**0.17** to **0.37**) | **0.35** (**0.21** to **0.36**) |
| ... pause | 0.1 | **0.15** (**0.12** to **0.15**) | **0.14** (**0.13** to **0.14**) |
| ... restart | 0.1 | **0.15** (**0.14** to **0.15**) | **0.16** (**0.15** to **0.17**) |
| ... CPU, % | 30 | **50** (**50** to **54**) | 60 (58 to 65) |
| ... rounds a second | | 104 (103 to 104) | 103 (102 to 103) |
| ... an agent's CPU for a round, µs | | 116 (115 to 129) | 151 (144 to 161) |
| ... worst error, ns | 500 | 103 (95 to 129) | 105 (98 to 107) |
| 24 own on 8, with a ring: boot, s | 0.15 | **0.26** (**0.23** to **0.39**) | **0.29** (**0.23** to **0.38**) |
| ... pause | 0.1 | **0.16** (**0.14** to **0.16**) | **0.14** (**0.13** to **0.15**) |
| ... restart | 0.1 | **0.17** (**0.15** to **0.19**) | **0.16** (**0.15** to **0.17**) |
| ... CPU, % | 30 | **51** (**50** to **54**) | 60 (60 to 65) |
| ... rounds a second | | 103 | 103 (102 to 103) |
| ... an agent's CPU for a round, µs | | 124 (120 to 127) | 150 (149 to 162) |
| ... worst error, ns | 500 | 120 (110 to 120) | 111 (105 to 118) |
| 512 own on 32: boot, s | 1 | **1.08** (0.96 to **1.26**) | 1.00 (0.95 to **1.16**) |
| ... pause | 0.3 | 0.20 (0.18 to 0.21) | **0.38** (0.21 to **0.52**) |
| ... restart | 0.3 | **0.34** (0.30 to **0.41**) | **0.34** (0.28 to **0.43**) |
| ... CPU, % | 265 | **310** (**283** to **316**) | 530 (509 to 537) |
| ... rounds a second | | 64 | 64 |
| ... an agent's CPU for a round, µs | | 69 (61 to 69) | 132 (125 to 134) |
| ... worst error, ns | 500 | 183 (178 to 206) | 145 (136 to 148) |
| 1,024 shared on 8: boot, s | 1.2 | **2.08** (**2.04** to **2.17**) | **2.14** (**1.97** to **2.34**) |
| ... pause | 0.45 | 0.45 (0.43 to **0.46**) | 0.43 (0.37 to **0.48**) |
| ... restart | 0.45 | **0.57** (**0.51** to **0.60**) | **0.53** (**0.53** to **0.56**) |
| ... CPU, % | 67 | **117** (**111** to **118**) | 134 (128 to 134) |
| ... rounds a second | | 8 | 8 |
| ... an agent's CPU for a round, µs | | 108 (102 to 109) | 124 (118 to 125) |
| ... worst error, ns | 500 | 159 (143 to 161) | 137 (135 to 140) |
| 1,024 own on 8: boot, s | 2 | **2.65** (**2.62** to **3.36**) | **2.63** (**2.46** to **2.81**) |
| ... pause | 0.45 | 0.44 (0.40 to **0.51**) | **0.47** (0.42 to **0.48**) |
| ... restart | 0.45 | **0.59** (**0.50** to **0.70**) | **0.68** (**0.66** to **0.69**) |
| ... CPU, % | | 342 (337 to 370) | 430 (411 to 473) |
| ... rounds a second | | 31 (31 to 32) | 31 (29 to 31) |
| ... an agent's CPU for a round, µs | | 83 (83 to 91) | 111 (104 to 131) |
| ... worst error, ns | 500 | 166 (165 to 210) | 146 (139 to 150) |
| loops, the daemon on a free core: boot, s | 3 | 1.05 (0.87 to 1.19) | 0.82 (0.77 to 0.98) |
| ... pause | 3 | 0.17 (0.17 to 0.18) | 0.19 (0.16 to 0.21) |
| ... restart | 3 | 0.26 (0.23 to 0.28) | 0.25 (0.23 to 0.27) |
| ... CPU, % | | 59 (58 to 64) | 71 (69 to 73) |
| ... rounds a second | | 95 (94 to 102) | 94 (78 to 102) |
| ... an agent's CPU for a round, µs | 15 | **119** (**103** to **129**) | **134** (**116** to **197**) |
| ... worst error, ns | 500 | 140 (131 to 195) | 114 (95 to 138) |

One of the three boots of 1,024 own oscillators took over the promised 3 s, which is a [known issue](../bugs/crowd-boots-late.md). These runs had a bias in the estimate that has since been removed. With both releases on one daemon, the median guest's worst error is now [18 to 36 ns in each](cheap-round-figures.md#the-second-round-of-changes).

| | target | 0.8.0 | 0.7.0 |
|---|---|---|---|
| ferrowind, own: p99 error, ns | 100 | **147** (**135** to **295**) | **125** (**125** to **167**) |
| ... worst | 250 | **255** (245 to **352**) | **285** (**259** to **288**) |

Ferrowind's p99 error is **worse** than in 0.7.0. It ran on the noisy VM that is described [below](#what-the-real-time-loops-lose), and the 295 and 352 ns come from its noisiest run.

**4,096 shared oscillators on 32 cores miss their goal** of 3 s. In one run of each release on that VM, agents were killed by their watchdogs, and the case did not end in 130 s. On a quiet VM, one boot of 0.8.0 took 10.7 s and a pause 2.05 s, with no dropout.

## A read

Each read writes a word that all members share, which keeps their order exact. These threads do nothing but read. This first table was not measured again for 0.8.0.

| a read, over `clock_gettime` | target | 0.7.0 | 0.6.0 |
|---|---|---|---|
| 1 thread | 1.25 | 1.23 | 1.18 |
| 4 on a handle | 1.25 | **9.2** (**8.8** to **10**) | 1.18 (1.16 to 1.19) |
| 16 | 1.25 | **30** (**28** to **31**) | 1.22 (1.19 to 1.24) |
| with UTC: 1 thread | 1.7 | 1.62 (1.61 to 1.64) | 1.50 (1.49 to 1.54) |
| ... 4 | 1.7 | **9.2** (**8.7** to **9.8**) | 1.58 (1.57 to 1.59) |
| ... 16 | 1.7 | **34** (**33** to **36**) | **1.71** (1.61 to **1.73**) |

The figures below are from single runs of `bench_reads`, `bench_calls` and bench/python/calls.py, on four vCPUs of a busy AMD EPYC VM. A read costs more there than in the table above, and the 16 threads take turns on those four.

| a read | target | 0.8.0 | 0.7.0 |
|---|---|---|---|
| 1 member, over `clock_gettime` | 1.25 | **1.44** | **1.42** |
| 4 members that only read, likewise | | 9.1 | 6.4 |
| 1, 4 and 16 threads with an observer each, likewise | 1.25 | **1.46, 1.49, 1.50** | no such call |
| 4 members at 50,000 a second each: the mean in ns, with 20 for timing it | 110 | 86 | **172** |

Members that do nothing but read are slower than in 0.7.0, as the second row shows. Give such threads [an observer each](../../docs/reference/library.md#members-and-observers).
The last row depends on how near the host puts the vCPUs. In four runs that alternated the two ways of reading, it was 98 to **150** ns, against **123** to **196**.

| call, in ns | C | C++ | Python |
|---|---|---|---|
| `clock_gettime`, or `time.monotonic_ns` | 27 | | 83 |
| a member's read | 38 | 43 | 221 |
| an observer's read | 41 | 43 | 245 |
| a wait for a tick that is due, on a cycle of a rate | 208 | 212, and 216 for a period | 6,500 |

Opening an observer takes 0.4 ms, and opening a cycle 0.2 µs. Under `cotime run --relative-sleeps`, a C++ and a Rust loop in two guests fired 0.73 to 0.88 µs apart at the median, in three runs at 1 kHz and `SCHED_FIFO`. Without the flag they were 339 µs apart.

## What the real-time loops lose

No loop should be held up for over 50 µs, and that is **missed**. No tick or stamp was untrusted, and no guest dropped out.
In the first three cases each controller has a core to itself and its agent. They count cotime's hold-ups of all controllers in 6 s, which include the first saves and a crash of the daemon.

| | target | 0.8.0 | 0.7.0 |
|---|---|---|---|
| 24 controllers of 1 to 8 kHz: hold-ups over 20 µs | | 323 (141 to 625) | 1,153 (849 to 1,639) |
| ... over 50 µs | 0 | **65** (**25** to **145**) | **367** (**189** to **708**) |
| ... the longest, µs | 50 | **6,158** (**192** to **6,216**) | **17,424** (**1,016** to **33,636**) |
| 6 loops of 1 kHz that sleep: hold-ups over 20 µs | | 3 (1 to 20) | 136 (133 to 212) |
| ... the worst loop's, a minute | 1 | **10** (**10** to **120**) | **260** (**250** to **380**) |
| ... over 50 µs | 0 | **1** (0 to **6**) | **56** (**52** to **86**) |
| ... the longest, µs | 50 | **51** (49 to **236**) | **606** (**112** to **8,752**) |
| 6 loops that never sleep: hold-ups over 50 µs | 0 | **4,560** (**4,078** to **5,138**) | **4,903** (**4,645** to **5,126**) |
| ... the longest, µs | 50 | **3,770** (**3,623** to **4,748**) | **4,317** (**4,126** to **7,384**) |
| loops of 90%, the daemon on a free core: hold-ups over 50 µs, a second | 0 | **6** (**5** to **6**) | **7** (**5** to **14**) |
| ... the longest, ms | 0.05 | **32** (**4** to **36**) | **33** (**29** to **37**) |
| ... with the daemon also on the loops' cores: hold-ups over 50 µs, a second | 0 | **201** (**172** to **338**) | **361** (**290** to **390**) |

All rows of the table but the two with the daemon on a free core come from a VM that lost up to 9% of its time to its own host. Time that is stolen during an agent's turn counts as cotime's. With no cotime, a core there stalled for over 20 µs about 20,000 times a minute.

## A cell of three hosts

Three hosts of 24 guests fire and stamp on TAI, on one machine, with mock system clocks that a servo steers. The grandmaster is lost for 8 s. The daemons crash, are upgraded, hang for 3 s and stay away for 5 s. Then a host dies, and its guests boot on the others.
A cycle is lost if its tick or one of its stamps is not SYNCED on TAI. No translation was outside its bound.

| cycles lost, in each run | target | 0.8.0, with a standby | 0.7.0 |
|---|---|---|---|
| own oscillators on 8 cores, of about 1,050,000 | 0 | 0; 0; 0 | |
| ... on an overloaded machine, of about 950,000 | 0 | 0; **1**; 0 | **192,761**; **197,317**; **195,923** |
| shared oscillators on 3 cores, likewise, of about 360,000 | 0 | **3**; **4**; 0 | **66,890**; **68,534**; **70,371** |

No core was isolated. Each cycle that 0.8.0 lost had a stamp whose translation was over 20 ms old. [The journal](../cell.md) has each failure's share, and the traces.

A standby beside a healthy daemon of 24 guests takes 1.0 to 1.3% of a core, against a target of 2. It held up no controller on a core that it may not use. Four that shared its cores had **up to 4** hold-ups of over 20 µs in 6 s. [The journal](../standby.md#what-it-costs) has the runs, and those of 512 guests.

## Back from a pause, at a stated rate

These are settled guests with shared oscillators, whose counters ran on through a marked pause. None dropped out, and the worst error was 142 ns. [The journal](../stated-rate.md#results) has more runs.

| the last guest is SYNCED after, ms | target | 0.8.0 | 0.7.0 |
|---|---|---|---|
| 24 on 8 full cores | 50 | 48 (35 to **59**) | **131** (**110** to **133**) |
| 256 on 4 | 100 | **172** (**140** to **316**) | **286** (**202** to **310**) |
| 24 beside real-time loops on every core | 50 | **210** (**161** to **219**) | **355** (**303** to **376**) |

An emulated VM's axis on TAI stops for **270 to 780** ms at a live migration, against a target of 100, and for 270 to 680 ms with 0.7.0. The new QEMU translates the agent's code again, and [its housekeeping then fills the one vCPU](../stated-rate-of-a-vm.md#ten-moves).

## Older figures

**Nothing in this section was measured again for 0.8.0.**

### 0.7.0 beside 0.6.0

These hosts had a ring, and worked for 6 s. 0.7.0 ran in turn with 0.6.0 (b732e95c), three times each and one case at a time. The 256, the 1,024 and ferrowind are of b4152ea6, and the rest of f86e0b61.
No guest dropped out, and no reading was wrong. The targets for CPU are for shared oscillators. [The journal](cost-of-the-fixes-after-0.6.0.md) says which fixes cost what.
Among the 512 with shared oscillators, the daemon crashes twice a second. The 128 on 2 run while seven cores keep starting programs.

| goal | target | 0.7.0, shared | 0.6.0, shared | 0.7.0, own | 0.6.0, own |
|---|---|---|---|---|---|
| 512 on 32: boot, s | 1 | 0.88 (0.87 to 0.89) | 0.59 (0.54 to 0.64) | 0.97 (0.92 to 0.99) | 0.56 (0.50 to 0.65) |
| ... pause | 0.3 | **0.35** (0.30 to **0.35**) | 0.23 (0.21 to 0.28) | 0.27 (0.25 to 0.29) | 0.28 (0.23 to 0.28) |
| ... restart | 0.3 | 0.27 (0.24 to **0.33**) | 0.27 (0.23 to 0.29) | **0.32** (0.29 to **0.33**) | 0.30 (0.24 to **0.45**) |
| ... CPU, % | | 212 (196 to 217) | 177 (169 to 203) | 526 (502 to 532) | 175 (161 to 179) |
| 24 on 8: boot, s | 0.15 | **0.22** (**0.18** to **0.23**) | **0.25** (**0.23** to **0.29**) | **0.23** (**0.18** to **0.32**) | **0.22** (**0.20** to **0.23**) |
| ... pause | 0.1 | **0.13** (**0.12** to **0.13**) | **0.14** | **0.14** (**0.14** to **0.15**) | **0.14** (**0.13** to **0.15**) |
| ... restart | 0.1 | **0.15** (**0.15** to **0.16**) | **0.15** (**0.15** to **0.16**) | **0.17** (**0.16** to **0.17**) | **0.16** (**0.15** to **0.17**) |
| ... CPU, % | 7.5 | 6.6 (6.4 to 7.3) | 6.8 (6.4 to **8.2**) | 58 (56 to 60) | 22 (22 to 26) |
| 256 on 4: boot, s | 0.5 | **1.33** (**1.02** to **1.36**) | **0.92** (**0.89** to **0.97**) | **1.22** (**1.16** to **1.29**) | **1.04** (**1.02** to **1.17**) |
| ... pause | 0.25 | **0.31** (**0.28** to **0.32**) | 0.25 (0.22 to **0.28**) | 0.25 (0.19 to **0.37**) | 0.24 (0.23 to **0.27**) |
| ... restart | 0.25 | **0.28** (0.25 to **0.29**) | **0.31** (**0.30** to **0.34**) | **0.30** (**0.29** to **0.35**) | **0.26** (0.24 to **0.34**) |
| ... CPU, % | 25 | **44** (**44** to **51**) | **44** (**40** to **47**) | 232 (221 to 239) | 128 (124 to 136) |
| 1,024 on 8: boot, s | 1.2 | **2.13** (**1.97** to **2.59**) | **2.12** (**1.86** to **2.44**) | **3.04** (**2.64** to **4.38**) | **2.12** (**1.92** to **2.13**) |
| ... pause | 0.45 | **0.56** (**0.50** to **0.56**) | **0.47** (**0.47** to **0.53**) | **0.53** (**0.50** to **0.69**) | **0.54** (0.42 to **0.69**) |
| ... restart | 0.45 | **0.54** (**0.54** to **0.66**) | **0.84** (**0.72** to **0.92**) | **0.57** (**0.55** to **0.67**) | **0.66** (**0.52** to **0.70**) |
| ... CPU, % | 65 | **158** (**154** to **168**) | **150** (**147** to **169**) | 445 (431 to 502) | 255 (246 to 271) |
| 128 on 2: boot, s | 3 | | | 1.65 (1.52 to 1.70) | 1.40 (1.08 to 1.41) |
| ... pause | 3 | | | 0.46 (0.44 to 0.49) | 0.45 (0.34 to 0.67) |
| ... restart | 3 | | | 0.62 (0.56 to 0.75) | 0.57 (0.51 to 0.75) |
| ... CPU, % | | | | 181 (178 to 184) | 114 (112 to 116) |
| loops: boot, s | 3 | | | 1.70 (1.28 to 2.44) | 1.13 (1.01 to 1.18) |
| ... pause | 3 | | | 0.25 (0.20 to 0.34) | 0.20 (0.17 to 0.21) |
| ... restart | 3 | | | 0.56 (0.45 to 0.59) | 0.37 (0.37 to 0.48) |
| ... CPU, % | | | | 46 (45 to 46) | 23 (22 to 24) |
| worst error on those hosts, ns | 500 | 281 | 179 | 210 | 212 |
| ferrowind: p99 error, ns | 100 | **109** (**105** to **117**) | **109** (**101** to **113**) | **143** (**131** to **143**) | **121** (**119** to **125**) |
| ... worst | 250 | 169 (166 to 180) | 169 (162 to 192) | 243 (217 to **287**) | 232 (205 to **259**) |

Two of the three boots of 1,024 own oscillators took over 3 s. That is a [known issue](../bugs/busy-guests-beside-heavy-real-time-loops.md), which 0.6.0 did not show at this size.

### 0.6.0

These are of 3ea7571, just before 0.6.0, with five or six cases at a time on cores of their own. [The journal](goal-figures.md) has every run, and denser hosts.
That commit had [longer rounds](../longer-rounds.md#undone-before-the-release), which no release has. Without them, ferrowind recovers in about 272 ms on the ring alone, and its error there is larger.

| | target | 0.6.0 |
|---|---|---|
| ferrowind: SYNCED again, shared, ms | 1,000 | 209 (209 to 322) |
| ... own | 250 | 223 (219 to 232) |
| ... own, on the ring alone | 250 | 224 (205 to 233) |
| ... p99 error there, ns | 100 | **123** (**115** to **131**) |
| ... worst | 250 | 249 (199 to **287**) |
| [4 µs hidden for 12 s](../../scenarios/hidden-asymmetry.toml): outside SYNCED, s | | 9.24 (9.23 to 9.26) |
| ... worst error, HOLDOVER included, ns | | 999 (984 to 1,016) |
| 28 s with no daemon, shared: dropouts | 0 | 0 |
| ... widest bound, ns | | 206 (169 to 207) |
| 20 s with no daemon, own: bound, µs | 50 | 29.6 (29.6 to 29.7) |
| error that UTC and TAI add, ns | 100 | 7 (6 to 8) |
| CPU of an idle host of 24, shared, % | 2.5 | **6.2** (**6.0** to **6.7**) |
| [p99 error with no faults](../peers.md), shared, ns | half of chrony's | 37 (30 to 39) |
| ... own | | 41 (37 to 45) |
| ... tuned chrony, in the same runs | | 210 (202 to 235) |
| converting stamps in bulk, ns each | 5 | 2.5 (2.4 to 2.6) |
| cyclictest in two guests under `cotime run`: median skew, µs | 1 | 0.26 (0.25 to 0.26) |
| ... p99 | 10 | **27** (**24** to **32**) |
| ... CPU, % | 15 | 12 (10 to 12) |

### Firing together

    bench/with-clock build build/bench/bench_actuator --pairs 2 --seconds 16 1khz-fifo 4khz-fifo stalls-fifo

Two guests [fire on one schedule](../../docs/guide/real-time.md), at real-time priority. *Apart* is the share of ticks at which they fired over 100 µs apart. *Stalls* take each core away for 2 to 8 ms, 1% of the time.
A run has only 4,800 ticks at 1 kHz, so one stall can decide a small share.

| | target | 0.6.0 |
|---|---|---|
| apart at 1 kHz under stalls, %: a spin loop | | 1.69 (1.00 to 1.96) |
| ... a cycle | | 1.88 (1.71 to 3.65) |
| ... with a backup thread | a tenth of that | 0.00 |
| apart at 1 kHz, %: a spin loop | | 0.04 (0.02 to 0.08) |
| ... a cycle | | 0.35 (0.08 to 2.56) |
| ... with a backup thread | | 0.04 (0.02 to 1.42) |
| apart at 4 kHz, %: a spin loop | | 0.05 (0.04 to 0.07) |
| ... a cycle | the same | **0.31** (**0.10** to **0.40**) |
| a cycle's CPU, %: 1 kHz | 15 | 13.6 (10.7 to **16.3**) |
| ... 4 kHz | 65 | 49 (36 to 51) |

## What limits the missed goals

| miss | what limits it |
|---|---|
| Boots | A crowd's boot fills the cores with starts, each [a dozen parts of 0.3 to 2 ms](../crowds-boot.md). With 256 guests to a core, [a millisecond of work costs 300 ms of waiting](../dense-boot.md) |
| A pause or restart of 24 own oscillators | The [margin that SYNCED needs](../entering.md) takes about 115 ms of evidence. Every quicker rule had more dropouts |
| A pause or restart of a crowd | The last guests wait for a core, more than once. A new daemon must also open every region, which takes [46 ms for 512](../hold-ups.md#the-daemons-start) |
| CPU | Each guest runs at least 8 a second, since only exchanges can show a failed assumption |
| A round's CPU | An empty wake-up alone costs 13 to 28 µs on these VMs, and daemon and guest [still look for each other](../meeting.md) |
| Hold-ups of over 50 µs | Daemon and guest cannot meet across staggered loops without [interrupting one](../hold-ups.md), and some of those interruptions overrun |
| Hold-ups of a loop that never sleeps | A round takes about 80 µs, and the agent can run only by interrupting the loop |
| Hold-ups where the daemon has a free core and may use others | Its responders [stay on the loops' cores](../free-core.md), for guests that share the free one |
| Hold-ups of over 10 ms | Linux stops a loop if normal tasks have had under 5% of its core in a second. These loops leave 9%, and cotime's real-time turns come out of that. This too was traced in other runs |
| Reads by several threads | They contend for [the word that keeps their order](../bugs/jump-back-without-a-date.md) |
| Error in ferrowind | [Checking a reading](../../docs/reference/simulator.md#how-a-reading-is-judged) accounts for the floor. The rest has not been traced |
| Firing at 4 kHz; cyclictest's p99 | Not traced. With the machine to itself, an earlier commit's p99 was 1.5 to 8.8 µs |

## Failures that nobody announces

These are in virtual time, on fixed seeds. [Promises](../../docs/reference/promises.md#failures-that-nobody-announces) explains them.

    COTIME_PREFIX=build PYTHONPATH=tests/support python3 tests/sim/virtual/test_unannounced.py

| failure of the counter | shared | own |
|---|---|---|
| a jump or freeze of 1 ms | wrong for 124 ms | wrong for 6 ms |
| its rate changes by 3 ppm | wrong for 124 ms, by 0.26 µs | wrong for 100 ms, by 0.14 µs |
| it wanders by 0.05 ppm/s | wrong for 3.2 s, by 0.14 µs | never wrong |
| any, with the daemon dead for 60 s: still SYNCED for | 28.9 s | 0.64 s |
| ... wrong by, after the 3 ppm; after the wander | 86 µs; 21 µs | 35 µs; never wrong |
