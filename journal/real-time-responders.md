# Responders that take real-time turns

**Superseded in part.** The turns above controllers have since given way to [calls](calls.md), and the rests [grow again](windows.md#the-guests-budget), on a budget of cores.

## The problem

An exchange needs an agent and a responder to run at the same moment, on two cores. Real-time loops can leave every core some time and still forbid that.
With loops at 80% of each of four cores, a quarter period apart, up to all 24 guests stayed out of SYNCED after a pause, for as long as the loops ran. The same loops in step did no harm.
A weight does nothing against them. And an agent in a VM cannot raise its vCPU, so it is the daemon that must outrank a loop.

A crowd did the same by other means. 1,024 agents on four busy cores took over 340% of a core and left the daemon 1 to 11%.

## Trials made beforehand

At 0.5.0, with responders that were *always* real-time and had no limit. The figure is the median of three, in ms from a marked pause until the last guest is SYNCED.

| | 24 on 8 cores | 256 on 4 | 1,024 on 8 |
|---|---|---|---|
| 0.5.0 | 194 | 758 | 2,836 |
| with the packaged weight | 189 | 538 | 950 |
| with real-time responders | 194 | 471 | 863 |
| with a responder that polls while any guest is needy | 203 | 890 | 2,736 |
| with no rests | 202 | 4,618, and 123 dropouts | |

Beside real-time loops, the longest gap between good rounds fell from 235 to 317 ms to 93 to 138 ms. So priority was the thing to have. Polling and dropping the rests lost.

## What we built

- **On demand.** A responder raises itself when it wakes over 200 µs late *and* some guest has gone unserved for two ticks. Lateness alone would disturb controllers for nothing. A guest's word alone would keep
  the daemon raised for good beside an emulated VM, none of whose exchanges is quick. So the priority also lapses by itself, after 2 to 3.5 s, and the evidence must come again.
- **Two priorities in one turn.** It wakes at 98, and drops to 1 after 15 µs. A controller then gets its core back at once, and where there is none the responder goes on serving a crowd.
  So the daemon need not know which of the two is in its way. Dropping to normal priority would have put it at the back of the crowd.
- **The bound is a rest, not a trust in guests.** A turn ends after 180 µs, and the sleep that follows is 19 times what a controller may have lost.
- **The main thread gets a loan,** since it admits guests. See below.

We did not build a variant that is always at 98. It would interrupt every controller some hundreds of times a second on hosts that have no trouble.

Two traps came from reading, and were not provoked. The kernel's throttle serves only normal threads, so one at priority 1 under a task that never yields could not even die. Whoever moves a starved responder therefore also takes its priority back.
And a thread without CAP_SYS_NICE may not clear SCHED_RESET_ON_FORK, so the loan keeps that flag when it ends.

A third was found by the tester of loaded hosts. A reference that cannot be read gives the same time at every look. The jump to that time made the main thread seem overdue, and the loan then lasted as long as the failure. None is made now without a time to end it by.

**The simulator used to forbid the daemon any priority.** It now permits it, as the packaged unit does, and `real_time_daemon = false` gives the old set-up. Figures from before and after are comparable only with that key.

## What it gains

With 24 guests beside those staggered loops, the last is SYNCED 0.21 s after a pause at 80%, and 0.33 s at 90% (one run each).

In the simulator, with own oscillators, in three alternating runs of 9 s. The pause begins at 3.2 s, so a boot that takes longer shows only as over that.

| | the daemon's priority | last guest SYNCED after the boot; after a pause, s | dropouts |
|---|---|---|---|
| 24 busy guests on 4 cores, loops at 65% | forbidden | over 3.2 in all; 0.70 to 0.86 | 0, 0, 2 |
| | permitted | 0.95 to 1.06; 0.41 to 0.59 | none |
| 128 on 2 cores, beside a normal loop on each | forbidden | 1.46 to 2.46; 0.79 to 1.60 | none |
| | permitted | 1.16 to 2.04; 0.67 to 0.69 | none |

The two live tests beside loops at half duty passed 10 runs of 10, with no dropout. Their slowest recovery took 0.85 s.
With two of eight guests flooding beside loops at 65%, all four responders stayed raised, and each took 3 to 5% of a core. No other guest dropped out.

## What it costs a controller

`experiments/real_time_responders/measure.py`: 24 guests on own oscillators, and staggered 1 kHz controllers at 80% on each of four cores, for 5 s. A figure is the time from the controller's last instruction to its next, where another thread ran between.
The machine was a cloud VM whose other cores were compiling, which is where the milliseconds come from. One run each, with the rest reckoned for 15 µs of switches:

| work above controllers, µs | times a second | 10%; median; 90%; 99%, µs | dropouts |
|---|---|---|---|
| none: the daemon stays normal | 0 | | 24 |
| 25 | 479 | 29; 50; 70; 163 | 0 |
| **15** | 477 | 34; 45; 65; 256 | 0 |
| 8 | 1,039 | 29; 37; 52; 115 | 0 |
| 1 | 996 | 21; 26; 33; 48 | 22 |

As shipped, in three runs: about 520 times a second and 2.5% of the core, with a median of 44 to 47 µs, 63 to 65 at 90%, and 105 to 133 at 99%. A third of the stretches were over 50 µs.
Beside controllers at 40%, one run gave 161 times a second and 0.7%.

**The aim of 50 µs at a time is met at the median only.** A turn that does nothing costs 26 µs here, and 48 at the 99th percentile: a timer's interrupt, two switches and a timer to set, all under a hypervisor and on cold caches.
No turn that serves a guest fits in what is left. We had guessed 15 µs for that overhead, and the rest is now reckoned with 25. Bare metal was not measured.
At 8 µs the turns are shorter but twice as many, so controllers lose more in all. And a look at the bookings grows with the guests, so we kept some room. With 256 guests, 15 µs did no worse than 25: back in 1.7 to 2.9 s, against 2.5 to 4.3.

The agent's rescuer is a separate matter. It still holds a controller up for a whole round, but only one that has left it no turn for 40 ms.

## The crowd

1,024 agents boot by hand on four cores, each with an endless loop, and the daemon has no weight. One run each, in this order, so each row includes those above it.

| | admitted after 10 s | last guest SYNCED, s after the last launch | what held it up |
|---|---|---|---|
| real-time responders | 49 to 61 | not in 10 | the daemon's main thread got under 1% of a core |
| and the loan to the main thread, and rescues that wait four sleeps | | 8.6 and 10.2 | it waited for the region folder's lock, behind starved agents |
| and agents that do not poll at 20 Hz for their calibration | all, by 4 s | 6.3 | |
| and rests that grow with the crowd | all, by 2 s | 5.4 | |

We had expected spinning to be the thief. But agents that are not yet admitted do not spin. Their main threads took 150 to 200%, and their rescuers 76 to 134%, since each poll was late and earned a rescue.

Spinning is the thief where nobody has privilege. The rest was capped at 125 ms, which pays for a vain round of 350 µs only up to 357 guests. With 1,024:

| no privilege | agents' timing threads, % | daemon's responders, % | outside SYNCED after 10 s | dropouts |
|---|---|---|---|---|
| capped at 125 ms | 209 to 242 | 6 to 8 | 207 | 7 |
| a vain round is paid in full | 85 to 95 | 20 to 25 | 181 | 1 |

A SYNCED guest still rests for a sixteenth of its margin at most, so it comes before those that wait to enter. Such a host is slow, and is not free of dropouts.

### The growing rests were taken out again

They had been tried only on four cores. The first comparison with 0.5.0 on a large host showed what they cost there: every guest rests as if all of them had one core to spin on, whatever the host has.
These are seconds until the last guest is SYNCED, with the priority permitted and no weight, as the median and range of three alternating runs. Each pair of rows is one comparison. In the last two, the machine lost more time to its hypervisor.

| | rests | after a boot | after a pause | after a restart |
|---|---|---|---|---|
| 1,024 on 32 | 0.5.0 | 3.25 (3.22 to 3.61) | 1.82 (1.80 to 1.97) | 1.89 (1.71 to 2.01) |
| | growing | 6.10 (5.76 to 6.11) | 3.06 (2.78 to 3.06) | 3.74 (3.60 to 4.25) |
| 1,024 on 32, later | growing | 6.58 (5.95 to over 8) | 3.66 (3.23 to over 8) | 3.91 (3.74 to 5.89) |
| | capped | 3.40 (3.40 to 3.81) | 2.52 (1.79 to 2.88) | 2.33 (1.97 to 2.41) |
| 512 on 4 | growing | 4.49 (3.57 to 4.92) | 2.51 (2.06 to 3.08) | 2.58 (2.57 to 3.78) |
| | capped | 3.77 (3.67 to 3.77) | 1.79 (1.45 to 2.12) | 2.02 (1.80 to 2.12) |

So they broke the promise of 3 s where 0.5.0 kept it. With the cap, 1,024 agents on four cores were still all SYNCED within 10 s in three runs of three, and the daemon had 38 to 49% of a core. The priority does that work.
What the growing rests gained is lost only to a daemon with no privilege, which is as it was in 0.5.0.

Two other ways were weighed, and not built. A rest that grows only with the time for which the guest has gone unserved would seldom grow where one round in five is served.
A budget that is a share of the host's cores goes to the cause, but the daemon would have to tell its guests how many it has. That is the one to try.

## Beside 0.5.0

[A table](reviews/goal-figures.md#when-the-daemon-first-took-a-priority) has the alternating runs. The priority pays where cores are few and guests are tied to them: 24 on 2 are back from a pause in a third of the time.
Roaming crowds recover no sooner than in 0.5.0, and take 36 to 42% more CPU. With the priority forbidden, 256 on 4 took 57 to 58% of a core against 53 to 56%, so most of that comes with the turns. We have not traced why.
An idle host went from 5.0 to 5.7%, also untraced. The record of when each guest was watched is one suspect.

## What is left

**Busy guests beside loops of 80% or more.** In the simulator each guest also runs an endless loop, and the daemon has no weight. Six guests and the daemon then share a fifth of a core.
The boot took over 3 s in every run. On own oscillators, two runs at 80% had 17 and 18 dropouts, and two at 90% had 1 and 13. In the run that we looked into, all came after the daemon's restart:
the guests had no exchange for 1.5 s, though the daemon was down for only 0.3. A daemon starts at normal priority, so we take its start to be starved. The packaged weight should help, and was not measured there.

| tried, at 80% | boot, s | dropouts |
|---|---|---|
| a guest counts only the time that it really spun (`experiments/responders/spin-time.patch`) | 1.8 and 3.2 | 24 and 24 |
| the daemon starts at priority 1, with its responders raised | 2.3 to 3.1 | 0, 3 and 10 |

The second is the way to go on. It did not end the dropouts, and as written it would trap a start on a core that is never yielded.

**A daemon with no right to a priority** is no better beside real-time loops than it was.

**The hold is checked between steps.** A look at the bookings, or a new port table, is one step, and grows with the guests. With 128 and 512 guests, the median hold was still 38 to 53 µs, and each controller lost 4 to 5% of its core (two runs of 3 s each).
