# The cheap round, measured beside 0.7.0

The aim was that a round costs microseconds, and holds up no controller. What was kept is [spot checks](../spot-checks.md), [rounds in the cycles' slack](../slack.md) and [a lighter idle agent](../idle-agent.md). [A new way of meeting](../meeting.md) was taken out again.

1d378dc1 ran in turn with 0.7.0 (9da0c2ea), three times each, on a VM with 32 vCPUs of an AMD EPYC. A figure is the median, with the range in brackets, and misses are in **bold**. [The manual](earlier-figures.md) has the method and the other figures.

**Every target is missed.** CPU fell by 13 to 42%, and a sleeping loop's hold-ups over 20 µs fell from 136 to 3.

| | target | 0.7.0 | now | floor | what limits it |
|---|---|---|---|---|---|
| an agent's CPU for a round beside loops, the daemon on a free core, µs | 15 | 134 (116 to 197) | **119** (103 to 129) | 13 to 28 | Not traced. The target is at the floor |
| † ... the daemon free to use the loops' cores | 15 | 372 (318 to 572) | **153** (94 to 240) | 13 to 28 | Responders [stay on the loops' cores](../meeting.md#the-decision) |
| CPU of 24 own on 8, % | half | 60 (58 to 65) | **50** (50 to 54) | 4 to 9 | Spinning and responders are nine tenths of it |
| ... with a ring | half | 60 (60 to 65) | **51** (50 to 54) | 4 to 9 | Presumably the same |
| ... 512 own on 32 | half, at 128 Hz | 530 (509 to 537) | **310** (283 to 316) | 85 to 184 | Both releases make only 64 rounds a second |
| ... 1,024 shared on 8 | half | 134 (128 to 134) | **117** (111 to 118) | 11 to 23 | At 8 Hz each round is a full, cold one |
| † six sleeping loops in 6 s: hold-ups over 50 µs | 0 | 56 (52 to 86) | **1** (0 to 6) | | Not traced; see [the slack's limits](../slack.md#what-limits-the-misses) |
| † ... over 20 µs a minute, the worst loop | 1 | 260 (250 to 380) | **10** (10 to 120) | | One hold-up in 6 s counts as 10 |
| † the longest for a loop that never sleeps, ms | 0.05 | 4.3 (4.1 to 7.4) | **3.8** (3.6 to 4.7) | 0.013 to 0.028 | Not traced here. Earlier, rounds that waited for a late daemon |
| a boot of 1,024 own on 8, s | 2 | 2.63 (2.46 to 2.81) | **2.65** (2.62 to 3.36) | 0.37 | [Waits for the folder's lock, and for a core](../where-the-time-goes.md#080-before-its-last-changes) |
| † 4,096 shared on 32 | 3 s | did not finish | **did not finish** | 0.37 | See below |

The floor of a round is the CPU time of an empty `nanosleep` at 128 Hz beside a busy loop, in six runs on the second VM. The floors for CPU are that times the rounds at the full rate.

† These come from a second VM, whose host stole much of its time: 37, 539 and 160 CPU seconds in 0.7.0's runs, and 569, 4 and 117 in the new ones. The two largest include the runs of 4,096. The first VM lost under 4 s in each run.

## What got worse

- The worst true error in a crowd rose from 145 to 183 ns for 512, from 146 to 166 for 1,024 own, and from 137 to 159 for 1,024 shared. Beside the sleeping loops it rose from 106 to 173.
- Ferrowind's p99 error was 295, 147 and 135 ns, against 125, 167 and 125. Its worst was 352, 255 and 245, against 285, 259 and 288. The machine was too noisy to settle that, but [virtual time](../spot-checks.md#what-it-costs) shows a rise too.
- One boot of 1,024 own took 3.36 s, and a traced one 4.38 s.

## The second round of changes

Three changes came later, and [two others lost](../free-core.md). One of the three was then taken back, so the rows on loops that never sleep do not hold for the release. They ran in turn with 0.7.0, three times each, on a VM of the same kind that lost under 2 s in each run. Cases ran side by side on separate cores, and none had a dropout.

| | 0.7.0 | now |
|---|---|---|
| [controllers of 8 kHz](../bugs/turns-tip-the-kernels-throttle.md) at 85%: normal tasks' share of a core in the worst second, % | 6.2, 12.2, 9.6 | 12.7, 13.0, 12.6 |
| ... at 87%: stops by the kernel in 8 s | 4, 0, 0 | 0, 0, 0 |
| ... at 89% | 3, 4, 4, 4, 2, 8 | 0, **8**, 0, **1**, 0, **2** |
| [the median guest's worst error](../spot-checks.md#the-error-that-rose-and-why), both builds at once, ns | 24, 33, 18, 24, 25, 36 | 25, 32, 18, 28, 24, 36 |
| ... the worst of 50 guests | 43, 55, 42, 43, 54, 50 | 42, 48, 39, 44, 51, **102** |
| six loops that never sleep, in 5 s: hold-ups over 300 µs | 877, 407, 533 | 164, 78, 134 |
| ... over 50 µs | 4,041, 4,517, 4,418 | **4,921, 4,310, 4,467** |
| ... the longest, ms | 4.9, 5.2, 4.0 | **5.5, 4.3, 1.4** |
| a controller on every core, and busy guests: rounds a second | 30, 32, 36, 41, 31, 23 | 47, 27, 45, 34, 29, 25 |
| ... SYNCED after a pause, s | 0.28 to 0.97 | 0.38 to 0.72 |
| ... the longest hold-up, ms | 1.3 to 10.6 | **4.6 to 13.7** |

The last row is worse than in 0.7.0. It was 3.4 to 20 ms without these three changes, on other VMs, and we have not traced it.

**We let a lifted agent sleep for 240 µs between knocks of 80 µs, and took that back.** Its knocks otherwise double, and add up to 1.2 ms in one piece. With and without that change alone, on a noisier VM:

| | hold-ups over 20 µs | over 300 µs | 99th percentile, µs | in all, ms |
|---|---|---|---|---|
| without | 3,570, 3,541, 3,417 | 657, 704, 510 | 1,336, 1,358, 1,338 | 747, 796, 660 |
| with | 4,233, 4,154, 4,106 | 300, 225, 48 | 952, 759, 318 | 625, 564, 400 |

So there are a fifth more hold-ups, and far fewer long ones. The target of 50 µs is still missed, since the median round takes 76 to 88 µs. The longest hold-ups hardly changed, and were not traced.
They may be the agent's other threads, a stall of the vCPU, or rounds that the kernel's fair server runs, in which the agent cannot tell that it holds anybody up.

It cost dropouts, which rank above hold-ups. A guest with a margin of 20 ms beside a loop that never yields dropped out, with no stall to explain it, in 13 runs of 25 of that test, against 1 of 30 without the change. Fifteen ran side by side.
The test had passed once before the change landed. We did not trace why the sleeps lose rounds. The patch is `experiments/meeting/sleep-between-knocks.patch`.

## 4,096 guests

Each release had one run, which we ended after 130 s. In both, agents logged that they had hung and that their watchdog had killed them. So those deaths are not new. The stolen time may be their cause, but that is not proved.

## Not measured

We did not measure rings except for the 24, the loops' hold-ups over a whole minute, or any VM as a guest.
