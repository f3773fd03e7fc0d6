# Crowds that boot, and guests that have only just entered

**Superseded in part** by [a lighter agent](light-agent.md), which links its libraries statically, and by [the guests' budget](windows.md#the-guests-budget), which sets their rests.

## The problem

With 128 guests on 2 cores of a busy VM, the crowd tests failed five runs of six: guests entered SYNCED during the boot and dropped out, and one boot took 4.7 s. 512 guests on 4 cores took 3.7 to 5.1 s.

A trace made beforehand split the median boot of 256 guests on 4 cores, 1,270 ms, like this: the process's start 470, admission 310, meeting the daemon 150, the margin 210, and the rules of entry 140.
Trials made then showed what not to do. Entering with a margin of 25 ms cost 4 dropouts, and dropping the rests 123. Dropping the fixed waits gained 20 ms on an idle host and nothing in a crowd. Putting off the agent's services gained nothing by itself.

We traced every round of every agent, and sampled the cores with `perf`. All live figures are from a 32-core VM on which others were building and testing, where a core's speed varies twofold.

## The dropouts were not young margins

That was our guess, and it was wrong. The guest that we followed had a margin of 1.1 s, and then went 25 rounds without one quick exchange.
Only 5 to 15% of the rounds that were sent during the boot were served, and 35% after it. The daemon was one scheduling group of 129, and any agent that was awake had as much claim to a core.
No rule of entry could have covered that, since an own oscillator's margin ends at 1.7 s. [Real-time turns](real-time-responders.md) cured it: 73 to 94% were served, and no SYNCED guest came within 340 ms of the end of its margin.

So the work here was to keep agents asleep, and to make the daemon's share go further.

## What kept the agents awake

In a boot of 512, an agent's main thread used 17.5 ms, where a start by itself takes 11.

- **It took a busy daemon for a dead one.** A daemon may come back with new regions, so the agent looked for them every 10 ms once a sample was two periods overdue. In a crowd a sample always is. Each look examines several files,
  so the fewer rounds were served, the more CPU time went on looking. It now looks once more, and goes on only if the time that the daemon publishes has stood still.
- **The calibration keeper polled for its admission,** 20 times a second, on the cores that the daemon needed to admit it. The timing thread now rings when it finds a daemon, and the polls for the host's copy double their spacing.
- **Root walked each path by hand,** in some 16 system calls, two dozen times in a start and again at each admission. `openat2` tells in one call that a path has no links. Where it fails or is forbidden, the walk remains.
- **Each event in the folder made the daemon list it, and examine every guest's file.** It now looks at the names in the events, and at everything only if events were lost or something is amiss.

Each was then left out by itself. These are three alternating boots of 512 guests on 4 cores, with real-time turns but before rests grew with the crowd.

| | last guest SYNCED, s | the agents' CPU over 7 s, % of a core |
|---|---|---|
| with all four | 2.93, 2.96, 3.92 | 225, 237, 258 |
| the keeper polls as before | 3.82, 4.26, 4.26 | 251, 291, 292 |
| the agent looks for regions as before | 3.80, 2.79, 3.04 | 280, 232, 250 |
| paths are walked | 3.49, 3.01, 3.96 | 235, 228, 270 |
| the folder is listed | 3.13, 2.95, 3.53 | 232, 226, 258 |

Only the keeper stands out from the spread. Without real-time turns, when far more samples were overdue, all four together took two alternating boots from 4.30 and 3.73 s to 3.11 and 3.39, and the main thread from 17.5 ms to 11.4.

## The start did not yield

The aim was 4 ms, 4 threads and 1.5 MB. A lone start still takes 11.2 to 11.5 ms, against 11.4 to 11.9 before, with the same threads and memory. [Its profile](agent-start.md) is as flat as it was:

| in a boot of 512, for each agent | ms |
|---|---|
| the dynamic loader, with its mappings and faults, and `exec` | 3.9 |
| `stat`, `open` and `readlink`; a third is to resolve the page's path again and again | 2.0 |
| the other threads of the housekeeping, and starting them | 2.8 |
| reserving and mapping the page | 0.7 |

Binding at load gave 11.9 ms twice. With packed relocations, no separate code segment and unused sections dropped it was 11.4 and 11.3, so no flag was taken.
Static linking would gain 3.5 ms, and is still turned down for the old reason. In the simulator it would gain less, since the injector loads most of the same libraries.

## The margin to enter with

A guest that had seen gaps needed eight times its longest, up to 400 ms. That has two holes. Rounds that are 20 ms apart count as on time, and a pause wiped out what was known of the host, so a guest under a quota could enter with 200 ms.
And 400 ms is just what a quota's longest stop and one lost round take, with nothing left for the guest's own gaps. Live, with a round trip of about 430 ns and a pause every 1.5 s, the median guest entered with 438 ms and the least with 390.

The table counts dropouts in virtual time, on 400 hosts of 8 guests with a pause every 4 s. The loads are far harsher than any live one. In brackets is the median of the hosts' worst recoveries, in ms.

| the margin, where G is the longest gap | the guest is away 85% of the time, for 5 to 300 ms; the daemon 40%, for 2 to 20 | both 60%, for 10 to 300 | the guest 70%, for 3 to 450; the daemon 30%, for 1 to 5 | |
|---|---|---|---|---|
| 8 G, up to 400 ms, as before | 106 (1,292) | 425 (1,633) | 175 (1,195) | |
| 400 ms after any gap | 103 (1,292) | 417 (1,633) | 164 (1,196) | |
| ... and whenever the rounds jitter by 2 ms, as in all rows below | 103 (1,292) | 415 (1,633) | 161 (1,196) | |
| 400 ms and the mean gap | 90 (1,295) | 402 (1,644) | 156 (1,198) | needs more state |
| **400 ms and G / 2** | **89 (1,295)** | **388 (1,649)** | **145 (1,198)** | kept |
| 400 ms and two mean gaps | 69 (1,306) | 375 (1,653) | 145 (1,195) | too slow |
| 400 ms and G | 57 (1,302) | 343 (1,664) | 134 (1,189) | too slow |
| 400 ms and 2 G | 26 (1,470) | 207 (1,797) | 101 (1,305) | 6 hosts miss the 3 s, not 1 |
| 3 G, and at least 400 ms | 96 (1,433) | 385 (1,797) | 153 (1,272) | 3 hosts miss it |
| 4 G, and at least 400 ms | 60 (1,798) | 316 (2,102) | 144 (1,727) | 12 hosts miss it |

A sum beats a multiple: short gaps say little of the next one, and long ones cannot be multiplied within what an oscillator allows.
*Too slow* means that lone rounds, 10 to 300 ms apart, bring SYNCED after 535 to 550 ms at the median, where a test holds that to 500. But for that limit we would have taken the whole of G, which saves three times as many dropouts in the first column.

On 1,000 fresh drawn paths and 10 hosts of random faults, the dropouts were the same as before, and none was avoidable. The paths' median recovery went from 472 to 486 ms.
On `ferrowind.toml`, 4 of 3,700 recoveries took 200 to 320 ms and not under 200, presumably where stalls made one round late.

**Entering a round sooner failed.** SYNCED takes four good rounds, and in a crowd each is dear. We let a guest that is kept waiting enter in the third, if its clock was proved within 500 ns.
That gained 30 to 70 ms, but gave 167, 531 and 231 dropouts, and took the median host's worst error on `gaps.toml` from 138 to 297 ns.

## Results

These are the scenarios of the live tests at 3644c20, on the busy VM. The number of runs of the first three rows was fixed beforehand. No reading was wrong in any.

| | runs | dropouts | last guest SYNCED after the boot, s | ... after the pause |
|---|---|---|---|---|
| 128 guests on 2 cores | 10 of each oscillator | 0 | 0.84 to 1.47 | 0.67 to 0.98 |
| 256 on 4 | 10 of each | 0 | 1.45 to 2.20 | 0.94 to 1.58 |
| 512 on 4, shared oscillators | 10 | 0 | **2.81 to 4.08;** nine were late | |
| 24 on 4, under quotas | 4 of each | 0 | 0.45 to 0.56 | 0.30 to 0.32 |
| ... with no real-time priority for the daemon | 2 of each | 0 | 0.46 to 0.59 | 0.31 to 0.32 |
| 256 on 4, with none | 3 of each | 0 | 1.45 to 2.28 | 1.04 to 1.44 |
| 128 on 2, with none | 3 of each | **2, in one run** | 1.84 to 2.79 | 1.75 to **3.30** |

The run that failed had own oscillators, and its dropouts came 3.3 s after the daemon's restart. It was not traced. In earlier traces of that load, the cause was the long runs of unserved rounds described above.

## What limits 512 guests now

The last agent makes its first round 1.5 to 2.5 s after the first is launched, and all are admitted within 0.3 s of that. The rest is the guests' own rests.
A round that spins in vain is paid for with 180 ms of sleep, one in four or five does, and the unluckiest of 512 guests needs about ten tries for its four good rounds.

`experiments/agent_start/short-rests.patch` lets a guest that is not SYNCED rest for 62 ms at most. In alternating runs the last guest was SYNCED after 2.51, 2.39 and 2.72 s, against 3.64, 4.44 and 4.05, with no dropout.
It is not in the product, because guests that can never be SYNCED would then spin on several cores for good. Granting it only to the first dozen rounds of a recovery should keep the gain, and is untried.
