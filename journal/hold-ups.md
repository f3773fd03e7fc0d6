# What holds a controller up

## The problem

A 1 kHz controller that takes 90% of its core was held up for over 50 µs between 11 and 169 times a second, and once in most runs for 15 to 44 ms. The aim is 50 µs.

We recorded every switch of threads on the host's four cores with `perf record --switch-events`, during the benchmark's `loops` rows. The machine was an AMD EPYC VM whose other cores were very busy.
A boot there took up to three times as long as on a quiet one. **Most figures below are single runs,** so only large differences count.

## What we found

One run of `loops/staggered` at 7a02b92, of 20 s:

| who took the core | times | median, µs | over 50 µs |
|---|---|---|---|
| a responder that was [called](calls.md) | 37,422 | 35 | 752 |
| an agent's rescuer, only looking | 769 | 38 | 225 |
| an agent's timing thread, rescued | 257 | 617 | 257 |
| an agent's main thread, rescued | 126 | 318 | 121 |

**The long ones are the kernel's fair server.** In each, normal threads run for 10 ms or more while the controller is ready. Linux does that when they have had under 5% of a core in a second.
The controller leaves 9%. The responders take about 3% at priority 1, since each gap begins with a call. With no spare core, the benchmark runs its watcher and its commands at priority 1 too, and they take about 4%.

| `loops/staggered`, the longest hold-up, ms | before | after |
|---|---|---|
| the benchmark shares the four cores | 36, 37 | 23, 26 |
| it has a fifth | 2.1 | 1.2 |

From that we guessed that the long ones were in large part the benchmark's own doing. **That was wrong.** [On a quiet VM](reviews/goal-figures.md), with two other cores for the benchmark, 12 runs of 27 still had one of 14 to 42 ms.
So had 9 of 18 with 0.5.0, and none of `loops/busy` with either. Those runs were not traced, and none ran for as long without cotime.
The simulator's loops make up for the time that they lose, and really take 93%. Beside them, the calls alone stopped most cores for 50 ms in every second. **That remains.**

## What we kept

- **A rescue in steps.** The rescuer lifted any thread that was late, though it was only slow. A thread that gets CPU time is now left alone. One that gets none has priority 1 for 10 ms first, which is enough beside a controller that sleeps.
  By itself this took rescues above a controller from 383 to 0 in `staggered`. In `busy`, 11 were left. The test for CPU time alone left 37 and 283.
  Beside a controller that never yields, a first rescue comes up to 50 ms later. Agents also no longer take a controller's time to boot: `busy` booted in 4.2 s before, and in 4.5 to 6.0 s after.
- **A brief turn after a wait.** A raised responder that had to wait for its core stays for 25 µs, and not for the whole gap. We could not measure a gain beside turns of 180 µs. It bounds what the longer turns for crowds may take.
- **A new daemon rises on lateness alone,** for its first 200 ms. Waiting for a guest's word had put off the first call by 200 ms in one trace. In another, afterwards, it took under 50 ms.

## What lost

| option | result |
|---|---|
| Calls three times as far apart, and a rest of four times the wait | The responders took half as much. But busy guests dropped out in three runs of three, against none in two. Hold-ups over 50 µs rose to 150 or more a second |
| That rest alone | No dropout, but 278 a second. A responder that must first be woken holds its controller for 38 µs at the median, and one that is already waiting for 33 |
| Calls 35 ms apart while no margin is short (`experiments/real_time_responders/calm-calls.patch`) | A settled host made 130 calls a second, not 800. But agents then spin in vain in every gap: 42% of a core in all, against 16 to 20%. Hold-ups over 50 µs did not fall |
| Calls of 50 µs while a dropout looms (`urgent-calls.patch`) | 14, 19 and 7 dropouts, against 2, 0 and 14, in alternating runs of the simulator with loops at 80% and the packaged weight. We had expected a gain, since half the guests reach their core only after 25 µs |

## What is left

About 25 hold-ups a second are over 50 µs on this busy VM. One or two calls in a hundred overrun. So does a quarter of the rescuer's looks, which do next to nothing: an interrupt and two switches on cold caches cost that much here.
We know no way to meet a guest across staggered loops without interrupting one of them.

## The daemon's start

With 512 regions, the median of 15 starts until a responder runs:

| | ms |
|---|---|
| before | 71 to 76 |
| with no log line for each guest that is already there. Each line started a thread | 53 |
| and with a cheaper admission | 46 |

What remains is mostly system calls, to open, check and map each region. The daemon cannot be linked as the agent is, since prometheus-cpp comes only as a shared library.

## What the rescuer's deadline costs

[The deadline](rescue-deadline.md) lifts a round over the controller that would otherwise show a jump too late. These are three alternating runs of 5 s on a busy AMD EPYC VM, with one cycle on each agent's core. A tick is late after 20 µs.

| cycle | oscillator | preempted a second, 0.8.0 | now | late ticks in %, 0.8.0 | now | the longest gap in ms, 0.8.0 | now |
|---|---|---|---|---|---|---|---|
| 1 kHz, 50% | shared | 0 to 1 | 0 to 1 | 0.1 to 0.3 | 0.2 to 1.3 | 0.2 | 1.6 |
| 4 kHz, never sleeps | shared | 33 to 35 | 43 to 46 | 2.7 to 3.8 | 3.7 to 6.1 | 1.7 | 2.1 |
| 100 Hz, 50% | own | 1 | 96 to 100 | 0.2 to 0.4 | 0.4 to 1.2 | 0.5 | 1.2 |
| 1 kHz, 50% | own | 0 to 1 | 23 to 45 | 0.3 to 0.5 | 0.5 to 0.6 | 0.4 | 1.1 |
| 1 kHz, 85% | own | 1 to 6 | 45 to 62 | 0.3 to 1.8 | **5.0 to 7.1** | 0.5 | 5.3 |
| 8 kHz, 50% | own | 1 to 4 | 116 to 143 | 3.1 to 3.3 | 3.7 to 6.5 | 0.2 | 1.5 |

The longest gaps include time that the hypervisor took, and were not traced. A cycle with 150 µs free has no room for a round anywhere, so each lifted round can make a tick late. A vCPU with no controller avoids all of this.
