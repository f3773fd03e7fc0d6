# A plant's load, in the benchmark and the simulator

**Problem.** The target is 512 guests with 12 million stamps a second, and nothing measured that. The benchmark's guests had no applications, its daemon had neither its packaged weight nor its priority,
and it counted dropouts only in a calm spell, though crowds lose SYNCED mostly as they boot. The tester of load found that the simulator's kills landed up to 1.9 s late with 512 guests.

## The benchmark

- **It runs the programs by hand.** The simulator's injector is tied to its own release, so it cannot put a new load on 0.5.0. The tools use only the public header, and preload the library that is measured.
- **An application is inside its guest's scheduling group,** so it competes with its own agent. It reads the reference between every two stamps, and checks each one. Stamps wait for at most 100 ms, as in a sensor's buffer.
- **Dropouts are counted twice.** A watcher visits 512 clocks only every 10 ms, so until the first pause each application counts them too, at every tick. The larger count stands.
- **Every launch waits just before its last exec,** and the harness has the lowest real-time priority. The daemon's launch used to include its wrappers, so restarts do not compare with earlier tables.
- **Each boot of the churn is a new guest,** which has to be admitted. A handle that outlived a reboot would have made it a lost page instead.
- **A hold-up is a controller's time on the run queue,** from its `schedstat`. That counts a late start, which the [earlier method](real-time-responders.md) missed. It cannot say who took the core, so the same figure from before the boot stands beside it.
  On a busy machine both showed about 50 ms, probably the kernel's throttle. It needs a quiet one.

512 guests on 32 quiet vCPUs of an AMD EPYC, on shared oscillators, with the packaged weight and a real-time daemon. Each fault went on for 6 s. These are three alternating runs.
*Now* has the ceiling, but none of the later work on full hosts. There was no dropout and no wrong reading.

| | churn, 0.5.0 | churn, now | crashes, 0.5.0 | crashes, now |
|---|---|---|---|---|
| boot, s | 1.45, 1.31, 1.54 | 1.44, 1.29, 1.33 | 1.45, 1.34, 1.30 | 1.41, 1.51, 1.31 |
| pause, s | 0.95, 0.99, 0.87 | 0.87, 0.87, 0.86 | 0.78, 0.72, 0.75 | 0.86, 1.15, 0.70 |
| restart, s | 1.12, 1.01, 0.96 | 1.10, 1.25, 1.09 | 0.97, 0.79, 0.81 | 0.88, 0.92, 0.93 |
| CPU, % of a core | 174, 183, 177 | 172, 170, 164 | 162, 162, 165 | 152, 151, 143 |
| worst error, ns | 217, 375, 260 | 355, 284, 331 | 265, 178, 216 | 248, 226, 159 |
| million stamps a second, of 12.8 | 12.0, 12.1, 11.8 | 12.5, 12.6, 12.6 | 12.2, 12.4, 12.3 | 12.6, 12.7, 12.7 |
| ticks that fired, % | 56, 56, 57 | 57, 57, 58 | 60, 63, 61 | 61, 63, 65 |
| the latest fault, ms | 81, 67, 71 | 0.7, 0.7, 0.7 | 27, 29, 28 | **1,025**, 31, 27 |

Two ticks in five are missed: six controllers and an endless loop share each core, at normal priority.
One crash of 36 took a second from its due time until the next launch. That is nearly all a wait for the killed daemon to be gone, unless the harness itself was held up. It was not traced.

## The simulator's faults

It killed one guest, waited until its processes were gone, and went on to the next. A process needs a core in order to die, so each wait was a turn of the scheduler.
The first guess was that signalling all before waiting for any would be enough. It was the smaller part: the simulator itself was one scheduling group among hundreds.

128 guests with 24 controllers, on 4 cores of a very busy machine. Milliseconds until the last signal, in three alternating runs. The first row includes the waits, which came between the signals.

| | pause | resume | power loss | boot after it |
|---|---|---|---|---|
| one after another | 298, 166, 186 | 126, 246, 380 | 831, 1,007, 743 | 1,854, 2,207, 2,316 |
| signal all, then wait | 59, 59, 270 | 303, 282, 430 | 470, 579, 780 | 2,285, 2,188, 2,397 |
| **... at real-time priority** | 50, 39, 44 | 19, 19, 18 | 63, 27, 36 | 66, 44, 478 |

The priority was not tried alone. It is taken only where the simulator has no spare core. Guests then really boot together, and the slowest boot grew from 2.0 to 2.4 s.
Two of the first six runs lost firings of the 8 kHz controller, whose tape held 128 ms. It now holds a second.

At full size, one run of each on the quiet machine held every promise, with no dropout:

| `scenarios/plant/` | million readings a second | faults late to begin, ms | to end, ms |
|---|---|---|---|
| `boot` | 10.4, with 3 s of 18 paused or off | 141 | **621** |
| `churn` | 12.6 | 10 | 54 |
| `crash-loop` | 12.6 | 46 | 6 |

So a fault that strikes all 512 is still late for the last of them. One thread walks every process tree, and prepares every boot.
It also still waits for a killed daemon before it signals the applications. In one of four runs of `live_plant`, a power loss was 851 ms late and a crash 363 ms, probably for the same slow death as above.

## Where a killed daemon waits

The slow death was looked for with `crash-loop` cut down to 64 guests on 4 cores. It did not come: in three runs with about 90 kills, no fault was more than 37 ms late.
In one run the dying threads' kernel stacks were sampled every 4 ms. Its 37 deaths took 4 to 35 ms.

- **inotify is the suspect.** In all 11 deaths of 18 ms or more, most samples showed a thread in state D, in `inotify_release`, `fsnotify_destroy_group` and `__flush_work`. It waits there for a kernel worker, which has neither the daemon's weight nor its priority. That this wait can reach a second on 32 full cores is still a guess.
- **No thread was seen in a flush,** though 1.5 GB was written and flushed beside the run. The daemon gives no thread a nice value or `SCHED_IDLE`. The agent has no inotify descriptor.
- **The order of descriptors decides whether the lock waits too.** A small program with a `flock` and a watch was killed 30 times in each order. With the lock opened first, as in the daemon, the lock was free after at most 27.1 ms and the process gone after 27.2. With the watch opened first, they were 4.1 and 25.8 ms.

Another order would not help where a supervisor waits for the process to end, as systemd and the simulator do. For that, the daemon must not be the last holder of a watch.

So the mover now holds the watch until the daemon has gone. With 80 guests on 5 cores, the latest relaunch of a run fell from 29 to 33 ms to 6 ms, in one short run. The simulator kills the mover too, so it may still wait.

**The second itself is still unexplained.** It did not come in 900 kills on those 5 cores before the change, 64 of them beside 2.5 GB of writes. There the kernel's workers had other cores to run on.
Both cases came in the first run of a series, so a flush behind a fresh build is a second suspect. The benchmark now prints where the threads wait if a death takes 200 ms.

## The late crash, looked for again

The quiet benchmark still had a crash that came a second late, in 2 runs of 6, and reported no slow death in either. So the delay may lie in the harness.
We timed each of its steps: reading the CPU time, the kill, the end, the reaping, the start and the next launch. In 420 crashes with 512 guests on another VM, none was over 77 ms late, and no guest dropped out. The cause is still not known.
The pauses that followed those two runs took 0.36 and 0.62 s, which is over the target. The first ran beside a build. The [memory of gaps](entering.md#remembering-the-gaps) may have a share in that, and was not measured apart.

## The late crash, found

We timed each step again, and this time also noted whether the harness had run, waited for a core, or been blocked. One of 62 deaths gave: "reaping the daemon took 0.39 s, ran for 0.38".
So the harness was not waiting at all. It was spinning inside `wait`, at its real-time priority, after the daemon's pidfd had become readable. That is why no slow death was ever reported.

We infer the rest, since we have no stack of it. Reaping removes the process's entries in `/proc`, and retries while one of its last threads is removing its own. The harness has just preempted that thread, which may then run only when the kernel next gives normal tasks a turn. That takes up to a second.
A small program that killed and reaped 3,642 children in this way, on two cores, did not repeat it.

The harness now leaves a killed daemon unreaped until the host ends. The simulator still reaps at a real-time priority, so it can still lose a later fault in this way. No run has shown that since the changes below.

## Faults that strike 512 guests

One thread spent about 0.2 ms on each guest to pause it, 0.5 ms to cut its power and 0.6 ms to boot it. Three things changed together:

- The daemon is stopped first and killed last, so the applications' signals no longer wait for its death.
- The steps that walk process trees and make files are shared out among threads, one for each 32 guests.
- Every guest's files are made before any agent starts. Before, the simulator queued behind booting agents for [the lock on the regions' folder](where-the-time-goes.md).

| the latest fault, ms | to begin, before | after | to end, before | after |
|---|---|---|---|---|
| 128 guests on 2 cores: a pause | 22 | 8 | 22 | 13 |
| ... a power loss | 65 | 8 | 74 | 39 |
| `plant/boot`, 512 on 32 | 160, 443 | 147, 26, 92 | 1,106, 310 | 140, 121, 135 |

The runs of 512 were on a VM whose own host took 5 to 15% of its cores away, so they are upper limits. One of the two runs before, and two of the three after, broke the 3 s of a boot there. The later runs also had other changes to the agent.
Guests now really boot together, which is harder on them. **A power loss still ends over 100 ms late.** One thread still sends the four signals that start each guest, and we did not measure its share.

## 512 busy guests to a core

The row `dense/512-to-a-core` had never been run. Its first run gave no output in 190 s. We think that `cotime status` or `mark` waited for the lock on the regions' folder, whose holder waits seconds for each turn on its core.
A benchmark now ends when its host has not booted in 20 s, and counts the guests that never were SYNCED. With own oscillators the row then took 34 s, and none of 0.7.0's 1,024 guests was SYNCED.
