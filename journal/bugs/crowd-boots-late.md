# A crowd that boots at once on a few cores can take over 3 s

**Found by** the test of 256 guests on 4 busy cores, in the full test run.

**Promise.** SYNCED returns within 3 s, on a host with no idle core too. The simulator counts a boot from the launch of the agent.

**How it showed.** The last guest was SYNCED 3.6 and 3.9 s after its boot, in two runs side by side. Package builds and emulated VMs ran on the machine's other cores. No reading was wrong, and the recoveries from a pause took 2.1 s, twice as long as usual.

| 256 guests on 4 cores, until the last is SYNCED | 0.4.0 | this release |
|---|---|---|
| on a VM that runs nothing else, 12 boots each, in turn | 1.33 s (1.21 to 1.42) | 1.76 s (1.45 to 1.96) |
| beside builds, some of them on the same cores, 6 boots each | 1.7 to 2.4 s | 2.3 to 3.5 s |
| 512 guests beside such builds, 1 and 2 boots | 5.3 s | 8.1 and 8.7 s |

**Cause.** The boot is bound by CPU. For its first 2 s the cores do little but [start agents](../agent-start.md), and in a VM the work on other cores can halve their speed.
The fixes since 0.4.0 made a start dearer, by 2 to 3 ms on 13 or 14. That is spread thinly: more threads, to keep a hung disk from the time, a walk of each path that root opens, and a read-only mount to lend the region through.

**Tried.** Each figure is the median CPU of 192 starts, by `experiments/agent_start/measure.py` with a window of 80 ms.

| option | ms |
|---|---|
| 0.4.0 | 14.1 |
| this release | 17.2 |
| All symbols bound at load, as in the packages | 16.7 |
| One arena for `malloc`, in place of one for each thread | 17.1 |

We had guessed that one new mechanism was to blame, and that removing it would do. `perf` showed none: the largest rises were 0.6 ms in page faults and 0.4 ms in `openat`.
Ending the trial for SYNCED sooner could spare the last second at most, and [costs dropouts](lucky-path-enters-late.md). With 512 guests, hardly any was SYNCED at 3 s.

**Fixed for 256 guests.** The starts were only a part of it. Agents that waited also polled, and so starved the daemon. [The trials](../crowds.md) have the causes and the figures.

**Open for 512 on 4 cores.** Beside other work the last of them still takes 2.8 to 4.1 s. About half of that is the starts, and half [the rests between rounds](../crowds.md#what-limits-512-guests-now).

**Open in 0.8.0, at 128 guests to a core.** 1,024 own oscillators on 8 busy cores took 2.61 to 2.81 s in the last three boots, and over 3 s in two of three just before. Each agent uses 14 ms of CPU time until then, which alone is 1.8 s of the 8 cores.
4,096 shared oscillators on 32 took 10.7 s in one boot on a quiet machine, and 2.05 s after a pause. No guest dropped out, and no watchdog killed an agent. [Leaving out the locks](../boot-without-locks.md) does not cure either boot.

**Tests.** tests/agent/test_dense_boot.py shows the bug on one core, with a crowd that grows from 256 guests until one is late. A fixed 384 were on time on a fast machine, so it may grow to 3,000, at which each guest has 1 ms. tests/sim/live/test_full_hosts_long.py and tests/sim/live/test_crowds.py boot crowds too, and check every reading.

The test of the bug first waited for all 384 to be SYNCED at one moment. With 35% of the core taken away that took 45 and 53 s, and with 45% it took 59 s, of the 90 s that the test allows.
Such a core is overloaded, so a few guests are in HOLDOVER at almost any moment. The test now counts a guest once it has been SYNCED, which took 41 s in the last of those runs.
