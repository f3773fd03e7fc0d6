# Why early guests dropped out of a dense boot, and what a great crowd costs

## The problem

In a boot of 1,024 guests on 4 or 8 cores, [a few that were SYNCED early dropped out](bugs/dense-boot-outlasts-a-young-margin.md). And 1,024 settled guests on 8 cores took 146% of a core, where 0.5.0 took 129%.

All figures are from 4 to 8 cores of a 32-core VM on which others were building and testing. One build's boot took from 3.9 to over 10 s there.
So `experiments/dense_boot/trial.py` deals the choices out among the guests of one boot, or switches them every 1.5 s in one settled host. No reading was wrong in any run.
This VM's file system is slow to make a file just after many were deleted, as each run does. That makes the disk work below dearer than it need be elsewhere.

## The trace

We recorded every switch of threads in a boot of 1,024 on 4 cores. In each of the six longest waits, of 1.07 to 1.74 s, the agent's *own* other threads had dozens of turns, mostly on other cores. They were making the event log, the note of boots and the first save.

An agent is one scheduling group, as a VM is. With 256 such groups on a core, a millisecond of work costs 300 ms of waiting, and the trace shows just that.
Linux also splits a group's weight among the cores by where its threads are ready to run. We infer that this is why a round of 0.1 ms on another core was charged as several milliseconds.

So we had guessed half right. The debt was the agent's own, but came from its work after entering, not from its start. No rule for entering could have been enough: an own oscillator's margin never passed 1.96 s.

A guest's CPU time in that boot, with the tracing, was 7.9 ms on its main thread, 5.3 on the threads for the disk and the log, 7.4 in its rounds with the daemon's part, 0.5 in its watchdog, and 1.1 in the daemon's other threads.

## Each change by itself

Each row is an eighth of the guests of three boots on 4 cores: 1,024 shared, then 896 own twice. A figure is a guest's worst gap between rounds, in percent of the margin that it had. Over 100 is a dropout.

| | 95th percentile | worst | |
|---|---|---|---|
| no change | 32, 46, 68 | 67, 102, 122 | |
| **the log of a boot and the first save wait** | 28, 36, 49 | 47, 45, 73 | kept |
| ... and the note of boots too | 17, 30, 35 | 53, 52, 44 | better still, but that note keeps order after a loss of files, and must not wait |
| threads for the disk at nice 19 | 23, 40, 53 | 58, 59, 81 | no clear gain on top of the kept rule, in four more boots. It would starve the log beside a busy application |
| a slice of 0.7 ms for the timing thread | 31, 45, 62 | 48, 53, 84 | an agent cannot ask that for its vCPU |
| the watchdog ignores a thread that is under 250 ms late | 45, 46, 72 | 65, 55, 113 | no gain |
| no quick looks for new regions while samples are late | 32, 47, 67 | 81, 78, 106 | no gain |
| SYNCED guests slow down four times as readily | 28, 47, 78 | 44, 69, 313 | worse |

The time that a boot of all takes is put at one tick for each guest on a core that the crowd may spin on, up to 4 s. That is 47 ms for 24 guests on 8 cores, and 250 ms for 512 on 32.
The first save waits for so long, and then for its turn as before. The log waits for once to twice that, by its port, and only while it has nothing but the boot to tell. The host's log does not wait.

## The margin to enter with is still needed

We had hoped to delete it. With the disk work put off, a seventh of the guests of four boots entered without it. Their worst gaps were 75, 31, 111 and 59% of the margin, against 40, 24, 41 and 21% with it.
One guest dropped out though it had the rule, in a gap of 842 ms at most. The rule lapsed after 400 ms, and we take that to be why. It now lasts for the time of a boot of all, up to 2 s.
A guest on a slow path in a dense crowd therefore enters up to 1.6 s later than before. Nothing changes up to 50 guests for each core that they may spin on.

## Fewer and longer groups

On a full host the daemon waits for a group until each core's loop has given way, whatever the group's size. With 32 groups it was nearly always waiting. Places beyond 256 now lengthen eight groups.

Each figure is the median and range of 3 to 5 spells in one host, in percent of a core.

| | 896 shared on 7 | the daemon's part | 896 own on 7 | the daemon's part | 256 shared on 4 |
|---|---|---|---|---|---|
| groups of 32 | 124 (121 to 136) | 42 | 218 (213 to 224) | 69 | 40 (36 to 42) |
| **8 groups** | 116 (109 to 124) | 28 | 205 (201 to 212) | 53 | the same places |
| 4 groups | 110 (105 to 127) | 24 | 206 (196 to 212) | 46 | 38 (37 to 43) |

Four gain little more, and would make a herd of a host of 256. In a noisier run of 1,024, places of 24 µs, glances that are 1.7 times as far apart, the slice of 0.7 ms, and rounds with no exchange on the ring showed no gain.

## What each older mechanism still gains

| switched off | load | with it | without |
|---|---|---|---|
| lingering | 256 on 4, CPU, % | 36 to 42 | 43 to 50 |
| the relief at the end of a turn | 896 on 7, CPU, % | 109 to 124 | 120 to 132 |
| the calls | `goal-own/loops/busy`, guests of 24 that were never SYNCED | 0, 0, 0 | 19, 20 |
| scattered answers to calls | tests/daemon/test_real_time_loops.py, once | passes | one case is not SYNCED in 3 s |
| the head start | `goal-own/loops/busy`, a restart, s | 0.55, 0.75, 1.04 | 0.55, 1.03, 1.59, and one run had a dropout |
| the mover | a crash under a task that never yields, once | ends within 0.4 s | does not |
| the loan to the main thread | its test of trapped responders, twice | passes | passes |

So none was deleted. The head start's gain is within the noise. The loan's test [failed only 6 times in 20](bugs/responder-returns-under-a-real-time-task.md) before there was a loan, so two passes say little.

## In the benchmark

The builds ran in turn, three times each. On 8 cores the benchmark's watcher had none to spare. *After* is e3ad44a, or nearly so, and has other changes too.

| | | boot, s | CPU, % | the daemon's part | runs with a dropout |
|---|---|---|---|---|---|
| `goal/1024/on-8` | 0.5.0 | 2.78, 3.58, 2.92 | 128, 138, 157 | 31, 33, 37 | 0 |
| | before, f04ba87 | 1.92, 1.96, 2.29 | 157, 136, 148 | 49, 44, 48 | 0 |
| | after | 1.71, 1.76, 2.05 | 136, 129, 138 | 34, 30, 33 | 0 |
| `goal/1024/on-4` | before | 4.11, 6.70, 5.30 | 193, 195, 185 | 74, 74, 72 | 1 |
| | after | 3.66, 3.69, 2.90 | 205, 194, 206 | 71, 65, 66 | 0 |
| 1,024 own on 4, by `trial.py` | before | 3.88, 5.58, 7.41 | | | 2, of 10 and 17 guests |
| | after | 3.46, 3.18, 4.12 | | | 0 |

On 4 cores the CPU figure rose. We take the cause to be the last first saves, which now fall inside the measurement. The worst error there was 483, 245 and 308 ns, against 204, 309 and 264.

## What limits it now

**A boot of 1,024 on 4 cores still often takes over 3 s.** That allows 11.7 ms a guest, and a guest takes 9 to 12, with 2 to 3 more in the daemon. The [start itself](crowds-boot.md) is as flat as it was.

**Settled agents take about 100% of a core,** or 120 µs for each of their 8,192 rounds a second. A quarter of that is waiting for replies, and a fifth is their other threads. 65% needs fewer rounds.

**A margin is finite.** In the trials with the disk work put off, the longest gaps on 4 cores were 0.4 to 0.8 s, where an own oscillator has 1.2 to 1.9. A host that is twice as slow could still outlast that.
