# Where the time goes

    scripts/bench time      # as root, on 32 cores; about six minutes

The row traces a full host with `perf` while it boots, works, resumes from a pause and restarts its daemon. It samples what each core runs, and follows each agent through every wake-up and switch.
A guest's *path* is its agent's main thread until there is a timing thread, and then that thread, up to SYNCED. Guests are processes with no ring, on default settings, and every core also has a load that never ends.

## 0.8.0

Each host had one traced run of aa4235be, on a VM with 32 vCPUs of an AMD EPYC that ran nothing else. All but the largest ran in turn with 0.7.0. No reading was wrong, and no guest dropped out. [The untraced figures](figures-of-0.8.0.md) have three runs each.
The host of 1,024 on 2 cores was not traced again.

### Half, 90% and the last

Times are in seconds. The limits are counted [as for 0.7.0](#time-until-synced-in-seconds), with one change. After a pause, a shared oscillator with [a stated rate](stated-rate.md) needs only two rounds, or 16 ms.

| host | phase | limit | half | 90% | last | last, over the limit | 0.7.0's last |
|---|---|---|---|---|---|---|---|
| 24 own on 8 | boot | 0.11 | 0.14 | 0.19 | 0.21 | 1.9 | 0.22 |
| | pause | 0.1 | 0.08 | 0.13 | 0.14 | 1.4 | 0.13 |
| | restart | 0.1 | 0.12 | 0.15 | 0.15 | 1.5 | 0.15 |
| 24 own beside loops | boot | 0.23 | 0.88 | 1.11 | 1.25 | 5.4 | 1.37 |
| | pause | 0.1 | 0.11 | 0.18 | 0.19 | 1.9 | 0.28 |
| | restart | 0.1 | 0.11 | 0.15 | 0.16 | 1.6 | 0.51 |
| 512 own on 32 | boot | 0.13 | 0.67 | 0.94 | 1.10 | 8.5 | 1.09 |
| | pause | 0.1 | 0.15 | 0.18 | 0.32 | 3.2 | 0.30 |
| | restart | 0.1 | 0.23 | 0.27 | 0.34 | 3.4 | 0.34 |
| 1,024 own on 8 | boot | 0.37 | 2.20 | 3.05 | **3.52** | 9.5 | 3.29 |
| | pause | 0.1 | 0.21 | 0.30 | 0.55 | 5.5 | 0.53 |
| | restart | 0.1 | 0.40 | 0.54 | 0.92 | 9.2 | 0.75 |
| 1,024 shared on 8 | boot | 0.37 | 1.63 | 2.06 | 2.29 | 6.2 | 2.91 |
| | pause | 0.016 | 0.13 | 0.17 | 0.32 | 20 | 0.54 |
| | restart | 0.1 | 0.33 | 0.42 | 0.59 | 5.9 | 0.54 |
| 4,096 shared on 32 | boot | 0.37 | 5.19 | 6.63 | **7.48** | 20 | |
| | pause | 0.016 | 0.36 | 0.59 | 1.38 | 86 | |
| | restart | 0.1 | 1.55 | 1.74 | 2.12 | 21 | |

### The cores until the 90%, in percent

The columns are [explained below](#what-the-cores-did-until-the-90-in-percent).

| host | phase | agents spin | compute | wake and sleep | other threads | responders | rest of the daemon | load | idle |
|---|---|---|---|---|---|---|---|---|---|
| 24 own on 8 | boot | 1.7 | 0.7 | 0.1 | 11 | 2 | 1.4 | 83 | 0 |
| | pause | 6.1 | 0.6 | 0.8 | 0.6 | 1.2 | 0 | 91 | 0 |
| | restart | 3 | 0.5 | 0.5 | 2.8 | 1.9 | 2.5 | 89 | 0 |
| | steady | 3.4 | 0.3 | 0.3 | 0.2 | 2 | 0 | 94 | 0 |
| 24 own beside loops | boot | 1.6 | 0.4 | 0.8 | 7.7 | 3.2 | 0.5 | 68 | 18 |
| | pause | 2.7 | 0.2 | 0.2 | 0.9 | 3.9 | 0 | 74 | 18 |
| | restart | 2.9 | 0.3 | 0.5 | 2.4 | 6.6 | 2.6 | 71 | 14 |
| | steady | 4.7 | 0.9 | 1.8 | 0.2 | 5.8 | 0.1 | 68 | 18 |
| 512 own on 32 | boot | 14 | 3.2 | 2.4 | 18 | 2.2 | 0.5 | 58 | 0 |
| | pause | 6.2 | 5 | 3.3 | 7.4 | 3.6 | 0 | 72 | 0 |
| | restart | 9.9 | 5 | 2.9 | 8 | 1.9 | 1.8 | 70 | 0 |
| | steady | 3.4 | 3 | 1.9 | 1 | 2.9 | 0 | 87 | 0 |
| 1,024 own on 8 | boot | 18 | 9 | 5.4 | 41 | 6.8 | 2.8 | 17 | 0 |
| | pause | 28 | 13 | 9.3 | 23 | 11 | 0.9 | 14 | 0 |
| | restart | 22 | 10 | 8.7 | 27 | 8 | 5.1 | 17 | 0 |
| | steady | 21 | 12 | 8.2 | 5.9 | 9.8 | 0.1 | 42 | 0 |
| 1,024 shared on 8 | boot | 3.6 | 2.9 | 1.9 | 51 | 4.3 | 3.7 | 32 | 0 |
| | pause | 20 | 8.8 | 8.8 | 34 | 9.2 | 0 | 20 | 0 |
| | restart | 20 | 11 | 6.7 | 31 | 7.5 | 6.1 | 16 | 0 |
| | steady | 3 | 4.4 | 3 | 7.9 | 4.2 | 0.2 | 77 | 0 |
| 4,096 shared on 32 | boot | 11 | 2.7 | 1.7 | 25 | 1.8 | 0.7 | 55 | 0 |
| | pause | 52 | 5.2 | 5.5 | 18 | 3.3 | 0.3 | 11 | 0 |
| | restart | 36 | 9.6 | 6.6 | 8.1 | 1.5 | 2.2 | 35 | 0 |
| | steady | 18 | 5.1 | 3 | 4.6 | 2.7 | 0.2 | 66 | 0 |

### A guest's waits, in mean milliseconds

Each cell has the first 90% of the guests, and then the last 10%. *Blocked* is a wait for a disk or for a lock of the kernel's. The timing thread was blocked for under 1 ms, except for 7 and 33 ms in the boot of 4,096.

| host | phase | start: runs | waits for a core | blocked | asleep | rounds: runs | waits for a core | asleep | wake-ups |
|---|---|---|---|---|---|---|---|---|---|
| 24 own on 8 | boot | 5; 5 | 28; 31 | 20; 22 | 12; 9 | 2; 2 | 28; 67 | 53; 60 | 9; 11 |
| | pause | | | | | 2; 3 | 30; 60 | 56; 76 | 10; 13 |
| | restart | | | | | 2; 2 | 42; 75 | 76; 73 | 12; 12 |
| 24 own beside loops | boot | 10; 9 | 545; 467 | 3; 13 | 21; 18 | 2; 6 | 194; 625 | 25; 54 | 5; 10 |
| | pause | | | | | 2; 4 | 51; 107 | 57; 71 | 10; 13 |
| | restart | | | | | 2; 3 | 44; 90 | 61; 63 | 10; 12 |
| 512 own on 32 | boot | 7; 8 | 88; 106 | 301; 719 | 18; 22 | 6; 3 | 81; 75 | 185; 64 | 28; 10 |
| | pause | | | | | 1; 1 | 19; 125 | 122; 87 | 10; 7 |
| | restart | | | | | 2; 3 | 52; 110 | 170; 175 | 14; 15 |
| 1,024 own on 8 | boot | 6; 7 | 534; 1,721 | 663; 695 | 85; 186 | 5; 2 | 285; 154 | 640; 403 | 37; 14 |
| | pause | | | | | 1; 1 | 71; 89 | 142; 265 | 6; 8 |
| | restart | | | | | 1; 1 | 126; 318 | 258; 280 | 9; 8 |
| 1,024 shared on 8 | boot | 6; 7 | 652; 1,961 | 262; 110 | 53; 25 | 1; 0 | 78; 17 | 585; 43 | 11; 3 |
| | pause | | | | | 0; 0 | 55; 96 | 55; 115 | 3; 4 |
| | restart | | | | | 1; 1 | 121; 197 | 204; 275 | 8; 9 |
| 4,096 shared on 32 | boot | 7; 3 | 520; 530 | 1,791; 1,884 | 83; 91 | 3; 4 | 72; 97 | 2,092; 4,312 | 19; 11 |
| | pause | | | | | 1; 2 | 177; 570 | 150; 272 | 4; 5 |
| | restart | | | | | 6; 7 | 328; 466 | 1,178; 1,333 | 36; 39 |

In the crowds' boots, the largest block was `walk_component`, which takes the lock on a folder: 117 ms among 512, 306 among 1,024 own, 62 among 1,024 shared, and 793 among 4,096. `filename_create`, which takes it too, had 80, 231, 36 and 776 ms. No wait for a disk was among any host's three largest.

### A steady round, in microseconds on a core

| host | median | slowest 1% | 0.7.0: median | slowest 1% |
|---|---|---|---|---|
| 24 own on 8 | 103 | 399 | 127 | 406 |
| 24 own beside loops | 124 | 967 | 173 | 941 |
| 512 own on 32 | 62 | 364 | 122 | 397 |
| 1,024 own on 8 | 81 | 366 | 98 | 340 |
| 1,024 shared on 8 | 82 | 298 | 89 | 265 |
| 4,096 shared on 32 | 173 | 677 | | |

The limit is 11 to 17 µs, which an empty wake-up costs on these VMs.

### The tails, and what stands in the way

Only the host of 24 on 8 is within twice its limits. No guest had a slower core, much more work, or a fault. A guest runs for under 20 ms of its path, so the last ones were those that waited longest.

- **In the boot of 512, they were blocked,** for 0.72 s against 0.30. Only guests that are processes share the regions' folder, so VMs would not queue for its lock.
- **In the boots of 1,024, they waited for a core** before their first round: 1.7 and 2.0 s, against 0.5 and 0.7. The agents' starts and other threads took 41 to 51% of the cores. [Leaving out the locks](boot-without-locks.md) does not cure that.
- **In the boot of 4,096, they slept between rounds,** for 4.3 s against 2.1, and woke less often. We have not traced why.
- **After a pause, they mostly waited for a core.** Among 4,096, agents spun on half of the machine meanwhile, while the responders used one core of the 32. Among 1,024, the last ones slept longer too.

Spinning is still the largest cost of the steady hosts of 24 on 8, 512, 1,024 own and 4,096. [A new way of meeting](meeting.md) was meant to end it, and lost.

## 0.7.0

The machine was a VM with 32 vCPUs of an AMD EPYC, which ran nothing else. Each row is one run, of 9da0c2ea or of c607439a, whose rounds are the same. Two hosts were run on both, and the slower boot is shown. The other took 0.21 s for 24 guests, and 2.68 s for 1,024.
No reading was wrong. Only the host of 1,024 on 2 cores had dropouts: 12 for its worst guest. Tracing adds a cost of its own, which we did not measure.

### Time until SYNCED, in seconds

| host | phase | limit | half | 90% | last | last, over the limit |
|---|---|---|---|---|---|---|
| 24 own, busy, on 8 cores | boot | 0.11 | 0.24 | 0.28 | 0.29 | 2.6 |
| | pause | 0.1 | 0.11 | 0.14 | 0.17 | 1.7 |
| | restart | 0.1 | 0.12 | 0.16 | 0.17 | 1.7 |
| 24 own beside real-time loops on 4, and a free core | boot | 0.23 | 1.31 | 1.70 | 1.90 | 8 |
| | pause | 0.1 | 0.23 | 0.41 | 0.69 | 7 |
| | restart | 0.1 | 0.29 | 0.37 | 0.41 | 4 |
| 512 own, with applications, on 32 | boot | 0.13 | 0.91 | 1.02 | 1.26 | 10 |
| | pause | 0.1 | 0.15 | 0.17 | 0.30 | 3 |
| | restart | 0.1 | 0.22 | 0.26 | 0.30 | 3 |
| 1,024 own on 8 | boot | 0.37 | 1.78 | 2.47 | 2.81 | 8 |
| | pause | 0.1 | 0.20 | 0.27 | 0.46 | 5 |
| | restart | 0.1 | 0.40 | 0.52 | 0.73 | 7 |
| 4,096 shared on 32 | boot | 0.37 | 4.51 | 7.83 | **8.69** | 23 |
| | pause | 0.1 | 0.81 | 1.85 | 2.33 | 23 |
| | restart | 0.1 | 1.65 | 1.83 | 2.29 | 23 |
| 1,024 own on 2 | boot | 1.2 | 10.1 | 15.5 | **over 20** | over 17 |
| | pause | 0.1 | 3.27 | 6.59 | **15.3** | 150 |
| | restart | 0.1 | 2.94 | 5.67 | **15.7** | 160 |

**How the limit is counted.** SYNCED needs a margin, which takes [about 0.1 s of evidence](entering.md), or 13 rounds. The least that a round can cost is one wake-up and one exchange, about 10 µs. On every host here those rounds fit into the 0.1 s.
A boot also needs [2 ms for `exec` and the loader](crowds-boot.md). So its limit is 0.1 s, plus 2.13 ms for each guest, divided by the cores that guests can get. Beside the real-time loops, that is a tenth of each of four.

### What the cores did until the 90%, in percent

*Spinning* is all the time in an exchange, nearly all of which is the wait for an answer. *Other threads* are an agent's start, log, disk work, rescuer and watchdog. The remainder is the kernel's threads and the harness.

| host | phase | agents spin | compute | wake and sleep | other threads | responders | rest of the daemon | load | idle |
|---|---|---|---|---|---|---|---|---|---|
| 24 on 8 | boot | 2.6 | 0.3 | 0.5 | 9 | 1.2 | 1.9 | 81 | 3.7 |
| | pause | 3.8 | 0.9 | 1.1 | 0.5 | 2.4 | 0 | 91 | 0.2 |
| | restart | 7.2 | 1.8 | 1 | 2.9 | 1.5 | 1.8 | 83 | 0 |
| | steady | 3.7 | 0.8 | 0.4 | 0.2 | 2.3 | 0 | 93 | 0 |
| loops | boot | 1.3 | 0.6 | 0.6 | 6.8 | 4.7 | 0.5 | 68 | 17 |
| | steady | 4.2 | 1.4 | 2.2 | 0.9 | 5 | 0 | 68 | 18 |
| 512 on 32 | boot | 15 | 3.4 | 2.7 | 18 | 2.3 | 0.8 | 57 | 0 |
| | pause | 6.9 | 4.9 | 3 | 7.5 | 3.1 | 0 | 72 | 0 |
| | restart | 14 | 4.7 | 3.3 | 7.5 | 1.7 | 2 | 66 | 0 |
| | steady | 6.4 | 4.9 | 2.8 | 1.2 | 3.2 | 0 | 81 | 0 |
| 1,024 on 8 | boot | 14 | 6.5 | 4.2 | **46** | 6.9 | 1.6 | 20 | 0 |
| | pause | 20 | 13 | 9.2 | **27** | 11 | 0.5 | 20 | 0 |
| | restart | 19 | 11 | 7.1 | **31** | 6.7 | 5.6 | 19 | 0 |
| | steady | 25 | 14 | 6.1 | 6.7 | 9.7 | 0.2 | 38 | 0 |
| 4,096 on 32 | boot | 19 | 2.9 | 2 | 28 | 2.1 | 0.5 | 44 | 0 |
| | pause | **48** | 4.9 | 4.4 | 14 | 3.1 | 0.5 | 21 | 0 |
| | restart | **33** | 8.9 | 5.8 | 10 | 1.6 | 2.2 | 37 | 0 |
| | steady | **30** | 4.5 | 2.6 | 3.7 | 2.9 | 0.2 | 56 | 0 |
| 1,024 on 2 | boot | 15 | 3.3 | 4.7 | **56** | 17 | 1.1 | 1.3 | 0 |
| | pause | 21 | 4.9 | 6.2 | **43** | 21 | 1.1 | 0.1 | 0 |
| | restart | 25 | 5.4 | 6.9 | 35 | 22 | 3.5 | 0.2 | 0 |
| | steady | 34 | 8.6 | 6.5 | 25 | 24 | 1.7 | 0 | 0 |

### What a guest waited for, in mean milliseconds

Each cell has the first 90% of the guests, and then the last 10%. *Blocked* is a wait for a disk or for a lock of the kernel's. The timing thread was blocked for 6 ms at most.

| host | phase | start: runs | waits for a core | blocked | asleep | rounds: runs | waits for a core | asleep | wake-ups |
|---|---|---|---|---|---|---|---|---|---|
| 24 on 8 | boot | 7; 6 | 43; 22 | 25; 23 | 10; 12 | 3; 4 | 48; 66 | 96; 140 | 12; 14 |
| | pause | | | | | 2; 3 | 36; 78 | 65; 74 | 12; 13 |
| | restart | | | | | 2; 3 | 44; 79 | 68; 83 | 12; 13 |
| loops | boot | 15; 17 | **840; 1,233** | 11; 9 | 19; 17 | 2; 3 | 258; 478 | 24; 25 | 5; 5 |
| | pause | | | | | 2; 11 | 189; 494 | 28; 66 | 6; 14 |
| | restart | | | | | 3; 3 | 247; 346 | 30; 37 | 5; 6 |
| 512 on 32 | boot | 8; 8 | 86; 97 | **328; 825** | 20; 22 | 8; 3 | 108; 78 | 218; 64 | 35; 9 |
| | pause | | | | | 1; 1 | 20; 90 | 120; 107 | 9; 9 |
| | restart | | | | | 3; 4 | 48; 75 | 167; 187 | 14; 16 |
| 1,024 on 8 | boot | 6; 6 | 421; 872 | **769; 1,103** | 110; 188 | 2; 2 | 192; 123 | 308; 292 | 19; 12 |
| | pause | | | | | 1; 1 | 69; 86 | 123; 218 | 6; 7 |
| | restart | | | | | 1; 1 | 108; 285 | 288; 283 | 10; 9 |
| 4,096 on 32 | boot | 8; 4 | 533; 642 | **1,842; 1,590** | 78; 121 | 6; 9 | 136; 320 | **2,485; 5,248** | 27; 29 |
| | pause | | | | | 4; 1 | 412; **1,753** | 417; 289 | 10; 6 |
| | restart | | | | | 6; 7 | 366; 562 | **1,227; 1,380** | 38; 42 |
| 1,024 on 2 | boot | 7; 8 | 2,925; 3,759 | 2,309; 3,157 | 410; 359 | 3; 5 | 2,265; 5,486 | 1,280; 4,617 | 10; 19 |
| | pause | | | | | 2; 4 | 1,883; 4,647 | 1,409; 3,911 | 8; 16 |
| | restart | | | | | 2; 4 | 1,362; 3,465 | 1,572; 3,994 | 8; 16 |

| a boot was blocked in | 24 | 512 | 1,024 on 8 | 4,096 | what that is |
|---|---|---|---|---|---|
| `walk_component` | 5 | 105 | 502 | 1,060 | A search for a missing name takes its folder's lock. An agent makes five in the regions' folder |
| `do_renameat2` | | 79 | 212 | 487 | The agent sets aside a consent that is nearly never there, and takes that lock exclusively |
| `synchronize_rcu_expedited` | 11 | | 50 | | Probably the detached mount of the region |
| `ipcget` | | 76 | | | `shmget`, which has one lock for all processes |

An empty cell was not among that host's three largest. **No wait for a disk was among them on any host.**

### A single round on a steady host, in microseconds

| host | on a core: median | slowest 1% | from wake-up to sleep: median | slowest 1% |
|---|---|---|---|---|
| 24 on 8 | 140 | 439 | 2,284 | 15,488 |
| loops | 212 | 1,174 | 10,031 | 51,498 |
| 512 on 32 | 121 | 373 | 1,252 | 13,180 |
| 1,024 on 8 | 94 | 344 | 1,312 | 10,626 |
| 4,096 on 32 | 281 | 674 | 1,419 | 8,938 |
| 1,024 on 2 | 227 | 438 | 107,456 | 551,242 |

The limit is 10 µs, so a typical round costs 9 to 28 times that.

### Why the last ones were last

No guest had a slower core, much more work, or a fault. On a crowded host a guest runs for under 20 ms of its whole path, so the last ones were those that waited longest.

- **In a boot of 512 or 1,024, they queued for the lock on the regions' folder.** Whoever holds it may lose its core, and all then wait. Only guests that are processes share that folder, so VMs would not pay this.
- **In the boot of 4,096, they slept between rounds.** They woke as often as the others, and slept twice as long. Guests needed 27 wake-ups, and 38 after a restart, where 10 are enough after a pause. So most of those rounds were not served. We did not trace whether that was for want of admission.
- **After a pause, they waited for a core.** Of 4,096, the last waited for 1.75 s while other agents spun on half of the machine, and the responders used one core of the 32.
- **Beside real-time loops, they waited for the gaps.** Six agents share a tenth of a core, and each start takes 15 ms of it.

### What follows from it

The guests mostly wait, so how they coordinate matters most.

1. An agent should not spin while nobody listens. That is the largest cost of every steady host but the one with real-time loops.
2. A start should take the folder's lock once.
3. An agent's log and other side work should wait until the crowd is SYNCED. Among 1,024, it takes more of the cores than spinning does, even after a pause.

We had expected the start's CPU time and the disk to lead a boot. The lock was known as [a queue in the daemon](crowds-boot.md#admission-was-still-a-queue), but nobody had measured the agents' own wait for it.

## 0.8.0, before its last changes

Each host had one traced run of 1d378dc1, with no dropout. It was another VM of the same kind, which lost up to 5% of its time to its host. [The untraced figures](reviews/cheap-round-figures.md) are the ones to compare with 0.7.0's. The other three hosts were not traced again.
Times are in seconds, and the last seven columns are percent of the cores until the 90%. Under 1% was idle.

| host | phase | limit | half | 90% | last | agents spin | compute | wake and sleep | other threads | responders | rest of the daemon | load |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 24 on 8 | boot | 0.11 | 0.22 | 0.23 | 0.25 | 1.9 | 0.4 | 0.6 | 10 | 0.8 | 0.9 | 85 |
| | pause | 0.1 | 0.11 | 0.13 | 0.15 | 3.2 | 0.4 | 0.2 | 0.6 | 0.8 | 0 | 94 |
| | restart | 0.1 | 0.11 | 0.15 | 0.16 | 4.9 | 1.5 | 0.2 | 1.1 | 1.5 | 1.6 | 89 |
| | steady | | | | | 4 | 0.3 | 0.3 | 0.2 | 1.8 | 0 | 93 |
| 512 on 32 | boot | 0.13 | 0.87 | 1.00 | 1.12 | 11 | 3.3 | 2.2 | 19 | 2 | 0.7 | 61 |
| | pause | 0.1 | 0.15 | 0.18 | 0.23 | 6.7 | 5.3 | 3.9 | 7.4 | 3.4 | 0 | 71 |
| | restart | 0.1 | 0.23 | 0.25 | 0.38 | 13 | 5.4 | 3.6 | 8.6 | 1.7 | 2 | 65 |
| | steady | | | | | 3.4 | 3 | 2 | 1.2 | 2.9 | 0 | 87 |
| 1,024 own on 8 | boot | 0.37 | 2.86 | 4.02 | **4.38** | 19 | 8.8 | 6.5 | 39 | 8.8 | 1 | 18 |
| | pause | 0.1 | 0.24 | 0.38 | 0.87 | 28 | 11 | 11 | 27 | 10 | 0.9 | 11 |
| | restart | 0.1 | 0.41 | 0.52 | 0.71 | 19 | 12 | 8.6 | 32 | 7.3 | 6 | 14 |
| | steady | | | | | 24 | 13 | 9.2 | 6.6 | 10 | 0.2 | 37 |

A steady round was on a core for 105 µs among 24, 53 among 512 and 86 among 1,024. The slowest 1% took 416, 357 and 415 µs. Spinning is still the largest cost of each steady host.

**The last ones still waited.** In the boot of 1,024, the last tenth were blocked for 2.2 s and waited 1.4 s for a core, against 1.0 and 0.6 s for the rest. Among 512 they were blocked for 0.75 s, against 0.37.
The folder's lock still leads. `do_renameat2` has left the list, but `filename_create` takes 302 ms among 1,024, and `walk_component` 738. After a pause or a restart, the last ones waited 1.4 to 2.7 times as long for a core as the rest.
