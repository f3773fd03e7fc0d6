# What wakes an idle agent, and what a start waits for

**The problem.** At 8 rounds a second, an agent's other threads cost a third as much as its rounds did in 0.7.0, and would cost more than the cheap rounds that replaced those. Each of their wake-ups can also hold up a controller, and the rescuer's do so for certain, since it has priority 99.
And the agents' starts were the largest part of a crowd's boot.

Unless it says otherwise, a figure is from 3 or 4 cores of a 32-core VM on which compilers ran. One build's boot took from 2.7 to 5.3 s there, so compare figures only within a table.

## Where the time went

`experiments/agent_start/by_thread.py` booted 384 guests of 0.7.0's design on 3 busy cores. These are one guest's milliseconds of CPU time, with the times that the thread was switched in.

| thread | until the last is SYNCED, shared | the next 21 s, shared | each second, shared (8 Hz) | each second, own (128 Hz, slowed by the crowd) |
|---|---|---|---|---|
| timing | 3.7 (47) | 20.1 (257) | 0.95 (11.5) | 1.69 (21.9) |
| main | 7.9 (44) | 4.0 (29) | 0.20 (1.3) | 0.21 (1.5) |
| disks, log and sockets | 1.1 (8) | 7.2 (45) | 0.08 (0.5) | 0.09 (0.5) |
| rescuer | 1.1 (32) | 1.0 (24) | 0.05 (1.1) | 0.20 (4.5) |
| watchdog | 0.25 (10) | 0.5 (22) | 0.03 (1.0) | 0.09 (4.3) |
| the daemon, outside its timing threads | 0.39 | 1.6 | 0.026 | 0.024 |

The start's phases, by the main thread's own clock, as medians of 30 starts on a busy machine:

| phase | ms | page faults |
|---|---|---|
| `exec` and the loader | 2.8 | 130 |
| reading the settings | 0.3 | 16 |
| looking for the group `cotime`, which this machine lacks | 1.0 | 28 |
| the watchdog's fork, and the logger, which then meets the copied pages | 0.7 | 43 |
| the rescuer | 0.3 | 9 |
| making and mapping the region | 0.9 | 30 |
| making the clock page, its trails and its lender | 3.1 | 54 |
| the timing thread, the services and the sockets | 0.7 | 12 |
| locking the code | 0.7 | 25 |

That is about 1,300 system calls, and each later look at the files makes 27 more. The first save of calibration, some seconds later, makes about 900.

**The floor.** A start cannot take less than the loader's 2.8 ms, and perhaps 1 ms for four files and a thread. An idle agent must wake once a second, since the kernel tells nobody when it withdraws the TSC or when something is mounted over a file. An empty wake-up costs 25 to 40 µs here.

## The rescuer and the watchdog sleep

Each of the two watched threads now has an *alarm*, which is a timerfd. Both watchers wait for it, and behave as before for as long as it rings.

A push in each round would have added a system call of 3 to 5 µs to a round of 10. So a thread sets its alarm three quarters of its slack after its next round is due, and leaves it until only a quarter is left.
That is one push in 100 ms on an own oscillator, and one in 500 ms on a shared one. The last quarter lets the rescuer see whether the thread gets CPU time, so a rescue comes at the same moment as before.

| in the same crowd | before | after |
|---|---|---|
| the two watchers' wake-ups a second, shared | 2.1 | 0.0 |
| ... own | 8.8 | 0.3, for rounds that were late |
| their CPU time until the last guest is SYNCED, shared and own, ms | 1.4 and 3.0 | 0.5 and 0.7 |

**A PREEMPT_RT kernel needs more.** We had [read in the kernel's source](real-time-agent.md) that a controller starves such a timer there. `experiments/real_time_agent/starved_alarm.cpp` tried it, once, in emulated guests with one vCPU and a controller that spins for 2 s. The slack was 199 ms.

| Linux 6.1 | the rescuer waits for | its wake-ups a second, with no controller | the longest gap between rounds, ms |
|---|---|---|---|
| ordinary | the timer | 0 | 218 and 226 |
| PREEMPT_RT | the timer | 0 | 2,007: it never came |
| PREEMPT_RT | its own sleep, which each push begins again | 20 | 226 |

So on such a kernel the rescuer still wakes, and more often than the 5 times a second of before. But it wakes at the end of a round, when the controller has given up the core, and no longer in the middle of the controller's work.

## The other changes

| change | gain | kept |
|---|---|---|
| Between two looks at the files, only a service that is due is ticked | An agent that feeds chrony took 8.3 ms a second, against 15.6, side by side under `perf stat`. A start gained 0.2, 0.4 and 0.1 ms in three mixed crowds | yes |
| The read-only mount for lending is made once in a first start, not twice | No CPU time that shows. It takes the lock on all mounts, and its end waits for every CPU | yes |
| A consent is looked for before it is renamed or deleted, so a new region locks its folder once, not three times | 512 own on 4 booted in 3.2, 2.7 and 5.3 s, against 4.2, 3.2 and 5.3. A fourth boot took 4.0 s, and its partner did not finish in the time allowed. The slow boot with the change had one dropout | yes, though [an earlier trial](bugs/busy-guests-beside-heavy-real-time-loops.md) on one core had shown no gain |
| A detached thread that has finished waits for the next piece of work (`spare-thread.patch`) | 0.4, 0.2 and 0.3 ms of a start. Nothing showed in idle CPU time, or in the hold-ups of a 4 kHz controller beside 48 agents | no: it is one more thread for good, and under systemd one more process |

In those mixed crowds, whose agents may take no real-time priority and so have no rescuer, the first three changes took the first 2 s from 11.0, 11.9 and 10.3 ms to 10.5, 11.3 and 9.6.

We guessed that a look at the files was dear for its repeated system calls. It is not. Of its 150 µs, 43% are cold misses in some forty functions of the agent's, and the first search for a path costs far more than the rest.
So we did not merge the calls. Nor did we use inotify: a user may have only 128 instances, and it reports neither a mount nor the clock source.

The daemon's work outside its timing threads is 2.6% of a core for 1,024 guests, and 2% of a boot. We left it alone.

## At full size

These are three alternating runs on 32 quiet cores, with no ring. *After* is c2c95529, which also has the first of the cheaper rounds.

| | | boot, s | pause, s | restart, s | CPU, % of a core | runs with a dropout |
|---|---|---|---|---|---|---|
| 1,024 own on 8 | 0.7.0 | 2.89, 2.90, 3.01 | 0.62, 0.52, 0.44 | 0.72, 0.62, 0.54 | 514, 458, 421 | 0 |
| | after | 2.71, 3.12, 3.08 | 0.52, 0.53, 0.46 | 0.66, 0.58, 0.61 | 343, 352, 341 | 0 |
| 4,096 shared on 32 | after | 7.4, 10.3, 8.4 | none, 2.75, 1.68 | none, 2.15, 2.47 | not measured, 499, 1,974 | 2 |

**So no boot became shorter.** One earlier run of 0.7.0 with 4,096 guests had booted in 8.7 s, with no dropout.

**In the first run of 4,096, 3,869 programs ended by themselves after the boot, and in the third run one did.** The logs were not kept, so the cause is not known. In those two runs the machine's own CPUs had waited 10 and 128 s in all for its host.
We suspect the watchdog. It kills an agent whose main thread has waited in the kernel for a second. It used to begin that count up to a second late on a shared oscillator, and now begins it after 30 ms.

## What limits it now

- **Three wake-ups remain beside the rounds:** the look at the files in every 0.9 s, the check of the calibration's files in every 2.5 s, and the log's record in every 5 s. They take about 0.28 ms a second, or 28% of a core for 1,024 guests.
- **The start is as flat as [it was](crowds-boot.md),** and there are still five threads and the watchdog.
- **Guests that are processes still queue for the folder of regions.** Each takes its lock once for itself, and shares it for eight searches that find nothing. VMs do neither.
- **After a pause of a whole crowd, the agents' other threads take a third of the cores** until the crowd is SYNCED. We take that to be the look and the log's flushed line that each disruption brings. The manual promises that line within a second, so we did not put it off.
