# What a crowd's reboot waited for

**The problem.** tests/sim/live/test_churn.py reboots 240 of 480 guests every 3 s, and leaves each of them 2 s to be SYNCED. It failed in three of four full test runs, on VMs whose hosts stole up to a third of their time.
Reboots took 0.8 s on a quiet machine and over 2 s on a robbed one, and faults came up to 60 s late. No reading was wrong.

We suspected the stolen time, the agent's CPU time in a start, the lock on the regions' folder, and a recent change that boots a crowd more nearly together. The stolen time was the trigger. **The largest cause was none of these, but a sleep.**

## The causes

They come from `strace` of one reboot, and from `perf` on a quarter of the scenario on 8 cores, with stacks both for samples and for waits.

1. **Each reboot waited 0.5 s for its region to come free.** An agent with no clock folder [asks whether anybody still has its region](bugs/rebooted-guests-flood-the-daemon-with-questions.md), and the simulator always has. Each of a dozen questions locks the regions' folder three times.
   But the answer only concerns handles of this boot. So the agent no longer asks if the region's claim is from the same container in an earlier boot. It then goes on as if the region were held, which is the cautious answer.
   That spares a guest whose counter file counts its boots. A VM never asked, and a plain process that is launched again within one boot still does.
2. **The simulator forked six times for a reboot.** Each process was forked twice to become the simulator's child, with a wait and a poll in between. A fork and an exit take the lock on the task list, which spins, and the lock on each shared library's mappings.
   With time stolen from the holders, 5% of all samples waited for the first lock, and the second was the longest wait of a boot. `CLONE_PARENT` makes each with one fork.
3. **The simulator waited for each killed guest to die,** so the next fault was late by as long as 120 exits took. It now reaps them as it goes, and waits only before the guest's next boot, or a fault on its files.
4. **It forked and launched the guests that are never killed one after another.** On a robbed machine that took 2.6 s of their 3. A crowd now starts by signals to processes that are ready.
5. **A first start walked the whole folder of regions,** if the agent had not made the region itself, and every start sorted the folder's whole record. Neither result could matter to a guest that has had no clock.

## What each gained

`experiments/agent_start/churn.py` ran 16 s of the scenario at full size on 32 vCPUs of an AMD EPYC, three times for each build, in turn with fef44774. Each cell has the three runs, in seconds.
`thief.cpp` beside it took 35% of each core in bursts. It is gentler than a hypervisor, since it never stops the holder of a spin lock.

| | reboots: median | slowest | first boot: slowest |
|---|---|---|---|
| before | 0.93, 0.82, 0.76 | 1.69, 1.07, 0.98 | 1.90, 1.29, 1.08 |
| 1 and 2 | 0.35, 0.28, 0.28 | 0.61, 0.46, 0.46 | 1.29, 1.18, 1.15 |
| all five, in one run | 0.26 | 0.38 | 1.16 |
| **with the thief:** before | 0.95, 0.90, 0.89 | 1.66, 1.15, 1.33 | **3.48**, 1.74, 1.92 |
| ... 1 and 2 | 0.49, 0.39, 0.45 | 0.82, 0.72, 0.87 | 2.03, 1.81, 2.07 |
| ... before, on a second VM | 0.82, 0.85, 0.86 | 1.06, 1.11, 1.22 | 1.49, 1.82, 1.71 |
| ... all five, on that VM | 0.35, 0.36, 0.44 | 0.59, 0.59, 0.82 | 1.46, 1.65, 1.92 |

The first VM lost 11% of its time in the very first run, and up to 4% in the others. With the thief, the old build's reboots often ended too late to count: 493 to 720 of 720 were judged. The new builds' were all judged.

With the standby in the build too, the whole 30 s held in three runs, with a thief of 5, 25 and 45% and a hypervisor that took 1, 7 and 2% besides.
The slowest reboots took 0.64, 0.91 and 1.23 s, and the first boots 1.42, 1.99 and 1.86 s. No fault was over 0.1 s late, and no guest dropped out.

The steps by themselves were measured only at a quarter of the size, beside compilers, where the hypervisor really stole time. Each run has the stolen share in brackets.

| | reboots: median | slowest |
|---|---|---|
| before | 0.77 (26%), 0.83 (32%) | 0.92, 1.22 |
| 1 | 0.36 (37%), 0.32 (16%) | 0.98, 0.52 |
| 1 and 2 | 0.47 (43%), 0.24 (8%), 0.36 (22%) | 0.96, 0.34, 0.80 |
| 1 to 4 | 0.22 (21%), 0.21 (7%) | 0.42, 0.34 |

So the first step is most of the gain. The second shows in profiles but hardly in these times, and the third and fourth gain where time is stolen. **Neither the fourth nor the fifth shortened the first boot on a quiet machine.**
The fifth left the boot of 1,024 own oscillators on 8 cores at 2.61, 2.68 and 2.81 s, against 3.43, 3.07 and 2.64, which is within the noise.

## What limits it now

A reboot's floor is about 0.11 s, nearly all of it the evidence for SYNCED, and it takes 0.26 s. The first boot of all 480 has the least room, with 1.2 s of 3, or 1.9 s under the thief.
It waits for the one lock on System V segments, for the end of two detached mounts, and for cores. Agents' rounds take eight cores of the 32 throughout, at the scenario's fixed rate.
