# Busy guests are late beside real-time loops of 80% or more, or at 64 to a core

**Found by** the author of the [real-time responders](../real-time-responders.md). **Open.**

**Promise.** SYNCED returns within 3 s on a host with no idle core, and no guest leaves it for a fault that is not its own.

**How it shows.** 24 guests with own oscillators each run an endless loop, on four cores. A real-time loop takes 90% of every core, and the daemon may take a real-time priority but has no weight.
The boot takes over 3 s in every run, and guests drop out when the daemon crashes. No reading was wrong.
With the packaged weight, three runs had no dropout, and every guest was back within 1.8 s of a pause or a restart. But the boot took from 3 s to over 12.

**Cause.** Six guests and the daemon share a tenth of a core, and no agent can raise its own vCPU. With no weight, the old daemon's end and the loading of the new one are starved too.
[The responders' calls and the daemon's head start](../calls.md) reach neither.

A trace on a busy VM gave the sizes. The loops really take 93%, so a normal process gets 0.6% of a core, in slices of 70 µs on cold caches.
The daemon's end needed 3.5 ms of CPU time, and took 0.4 s. Loading it needed 15 ms before it could take a priority, and took 2.4 s. An own oscillator's margin is 1.6 s at most.
Only whoever starts the daemon can speed that up, as the packaged weight does.

The weight is not always enough. With loops at 80% on a very busy VM, three runs with it had 2, 0 and 14 dropouts, most of them far from the restart. In a like run, only 3 to 10% of the calls met a guest.
[Fewer calls and longer ones](../hold-ups.md#what-lost) did no better.

With fast loops, one busy task on each of two cores is enough. At 8 kHz and 85% a gap lasts 19 µs, and only about one round in fifty has a quick exchange. Marked guests were not all back within 4 s in three runs of three.

## With 64 busy guests to a core, an agent starts late

**Found by** [the check before the release](../reviews/release-check.md). With 512 busy guests on 8 cores and no real-time priority, 13 of 568 starts missed the 3 s, the worst with 4.84 s. No reading was wrong.
A [boot of 1,024 on 4 cores](../dense-boot.md) misses them too.
Such agents also warn that a sound disk has timed out, since that limit counts time in which the writer waits for a core.

**Cause.** Here too a program gets too little CPU time to load. The check gives the daemon its unit's weight, but not the agent, which so has half of its guest's share. The unit would give it nearly all.
`experiments/agent_start/dense_start.py` starts 16 agents at once on two cores of a busy VM, with no daemon. It stands in for the weight by giving each loop nice 19 within its guest. The runs took turns.

| guests to a core | weight | the slowest start of each run, s | the median, s | the main thread's median wait for a core, s |
|---|---|---|---|---|
| 64 | no | 4.24, 6.91, 2.02, 2.32 | 1.77, 3.57, 1.52, 1.55 | 1.04, 1.18, 1.09, 1.24 |
| 64 | yes | 3.69, 3.84, 1.04, 1.51 | 1.28, 1.09, 0.92, 1.12 | 0.99, 0.74, 0.61, 0.73 |
| 256 | no | 12.35, 15.33 | 9.50, 15.33 | 5.14, 5.28 |
| 256 | yes | 4.15, 6.70 | 3.58, 5.03 | 2.35, 4.02 |

So the weight helps, and is not enough. The main thread used 8 to 16 ms, in 8 to 21 turns. At 64 to a core it never waited over 1.5 s for a core.

**The rest is a queue for a lock of the kernel's.** We booted 64 busy guests on one core, and sampled the kernel stacks of their main threads. Most boots took 2.5 to 4 s, and about one in four took 11 to 21.
Over half of all samples were waits for a lock, and under one in a thousand for a thread of the agent's own. Once a holder has lost its core, each waiter in turn is handed the lock and must then wait for the core too.
Only guests that are processes share such locks. A VM has a kernel of its own.

| | boots of over 10 s | the lock |
|---|---|---|
| all clocks in one folder | 2 of 4 | a folder's |
| a folder for each clock | 1 of 4 | that of the folder of regions, mostly to rename a consent that is not there |
| the same, in a longer run | 2 of 10 | not sampled |
| no such renaming or deleting (`experiments/agent_start/fewer-locks.patch`) | 2 of 10 | that of `daemon.lock`, and that of System V shared memory |

So the queue only moves to the next lock, and a new region needs at least one. The patch was not kept then. The same change [was made later](../idle-agent.md), for crowds on many cores.

**What is beyond any design.** An agent that shares its guest with one loop gets 23 ms of CPU in 3 s at 64 guests to a core, and 2.9 ms at 512. On a VM whose other cores were full, the main threads of 48 starts used 15 to 21 ms, and waited 1.3 to 2.3 s for a core.
The slowest starts of those three runs took 2.9 to 3.7 s. So 512 to a core leaves about the time to load a program, but 64 is only a matter of a cheaper start.

**Not tried.** An agent that may take a real-time priority could start at the least one, as the daemon does. The thread that asks for a priority is not the cause, since these agents start none.

## Tests

tests/sim/virtual/test_crushed_hosts.py has an expected failure for the loops, and one for 64 guests to a core. Virtual time forces the slowness, but has neither the loader nor the kernel's locks.
tests/sim/live/test_crushed_hosts.py checks that no reading is wrong beside real loops, and tests/agent/test_dense_boot.py that 64 real agents on one core are SYNCED in the end. The benchmarks `goal-own/loops/busy` and `dense` measure how late the guests are, and check every promise but the 3 s.

The expected failures used to be live. They needed a slow machine in order to pass, and two of them had the whole machine to themselves.
