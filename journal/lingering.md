# Responders that linger, and what a crowd's round costs

## The problem

256 guests on 4 cores took 66% of a core, where 0.5.0 took 48% and the target was 25%. They took more with the daemon's priority than without it.

We traced every round and every turn. All figures here are from an AMD EPYC VM on which others were building and testing. A core's speed varied twofold from second to second, and that host took about 80% there.
So the trials switch their choices inside one running host, every half second or at every pause. `experiments/lingering` has most of them. No reading was wrong in a run that was checked for it, as all the benchmark's were.

## What the trace showed

1. **The calls were on, with no controller there.** One late turn of a raised responder started [them](calls.md) for 5 s, and the kernel alone causes such a turn that often.
   Each responder then woke every 250 µs, 12,800 times a second in all during a recovery. A wake-up often took the core from a guest in mid-round, which then waited up to 60 ms to get it back.
2. **Guests come in queues.** When a core's loop gives way, all the guests that wait there run one after another, 68 µs apart or more. A responder slept 12 µs after a burst, so each guest came just after a glance, and spun for a whole gap.
   [The formula for the gap](responders.md) takes arrivals to be independent of glances. Here each glance causes the next arrival.
3. **Raised responders left holes.** After a turn of 180 µs each had to sleep for 800, and a guest gave up after 250. So 12% of rounds went unserved and were run again, alone, at the cost of several more wake-ups.
4. **Guests that had entered kept the rest out.** They ran 12,000 rounds a second while the last ones waited for a core.

Settled guests ran 2,300 rounds a second where 2,048 were due. The rate is that low from 5 or 6 s after a boot, so recovery is no part of the benchmark's CPU time.

## Each change by itself

Settled, 256 on 4, with weight and priority. The calls were off in all these rows.

| | CPU, % of a core | rounds served, % | a guest spins, µs | |
|---|---|---|---|---|
| before | 74, 80, 80 | 89 | 119 | |
| linger for 80 µs after a burst | 52, 58, 67 | 94 | 78 | kept |
| ... and count up to 8 ms of earlier sleep as rest | 44, 57, 61 | 99 | 57 | kept |
| ... and turns of 500 µs | 42, 46, 63 | 99 | 49 | kept |
| in a later and slower run: all the changes but the next | 53 to 70, median 63 | 99.8 | 52 | |
| ... and a relief that comes just as the turn ends | 48 to 66, median 56 | 99.8 | 44 | kept |

- **The calls** now need a quarter of a raised responder's turns to have been late. With an eighth, that alone took a recovery from 12,800 turns a second to 9,100, and from 0.40 s to 0.29, in one run each.
  The mean starts afresh when a responder rises. Otherwise a new daemon beside controllers would need 19 late turns before its first call.
- **A guest's patience** grows with the cores that the crowd may spin on. 600 µs in place of 250 took the rounds served from 96.5% to 99.6%.
- **Guests that have entered make room.** With 256, a pause took 234 to 327 ms against 260 to 345, and a third fewer rounds. With 768 on 6 cores, a limit of 125 ms gave 648 and 896 ms, and one of 31 ms gave 830 and 1,984.

On own oscillators, 256 guests went from 198 to 214% to 140 to 156%, before the relief.

**Lingering must pay its way.** 24 busy guests each wait behind a loop of their own, and form no queues. Always lingering took them from 11.4% to 14%. With the count of what it saves, they took 11.5% against 10.5%, within the spread.
A daemon with no weight or priority spent its fair share on lingering, and a pause took 1.24 to 1.66 s, not 1.00 to 1.24. Such a daemon does not linger.

## What lost

| | result |
|---|---|
| Groups of 64, 128 and 256 places, not 32 | Medians of 55, 52 and 48%, against 56. But five times as many rounds went unserved with 256, and it is a herd |
| Five exchanges on the lane, and none on the ring | 45% against 52, with groups of 128. The ring would go unwatched, and the cost in precision was not measured. Worth another try |
| The responder that wakes takes over from the listener | No gain in one trial, and a fifth more for the agents in another. We take the cause to be that each change strands a guest |
| Turns of 1 and 2 ms, with standbys as far apart | A pause took 281 to 419 ms, against 227 to 310 |
| Standbys 500 µs apart | 91% served, not 96.5% |
| More patience for a guest that has lost its core in mid-knock | With no privilege a pause took 1.4 to 1.6 s for one more try and 1.9 to 2.5 for three, against 1.0 to 1.5 |
| Four times as much rest in hand for a guest | With no privilege, 1.2 to 1.5 s against 0.9 to 1.3. No clear gain with it |
| Slower rounds for guests that wait to enter | No clear gain |
| Under 8 rounds a second | Not tried. It would save in proportion, but a failed assumption would go unnoticed for longer |

## In the benchmark

Three alternating runs of `goal/256/on-4`, with no dropout. *After* is without the relief. It also has a lighter start of the agent, which accounts for much of the boot.

| | boot, s | pause, s | restart, s | CPU, % |
|---|---|---|---|---|
| 0.5.0 | 1.60 to 1.93 | 0.42 to 0.55 | 0.55 to 0.57 | 61 to 68 |
| before, 7a02b92 | 1.63 to 1.79 | 0.38 to 0.46 | 0.40 to 0.47 | 78 to 86 |
| after | 1.14 to 1.24 | 0.34 to 0.36 | 0.33 to 0.40 | 60 to 66 |

## What limits it now

A round that is answered at once holds its core for 68 µs on this VM at its quickest: 7 before the burst, 16 in it, 22 after it and 23 in the kernel. That is 14% of a core for 256 guests, and 56% for 1,024.
A responder that listens to one core's queue spends as long again. The agents' other threads took 6 to 9%. **So neither 25% nor 65% can be had by better meetings.** They need a cheaper round, or fewer.

After a pause of 768 on 6 cores, the last guests waited 100 to 330 ms for a core, more than once. Each agent's other threads used 1 ms just then, nearly as much as all its rounds.

In three runs of 768 or 1,024 guests, some guest left SYNCED. In the two that we looked into, its watchdog had killed an agent while the crowd stored its calibrations. The watchdog has since been changed to spare a starved agent.

## Dropouts in a boot of 768

On 6 cores of the busy VM, one or two guests sometimes enter SYNCED while hundreds of agents are still starting, and leave it 0.4 to 0.7 s later, for 0.2 to 0.5 s.
We take it that they wait for a core until their young margin runs out, as waits of that length are in other traces.

| | runs with a dropout |
|---|---|
| 7a02b92, which admitted guests more slowly | 0 of 1 |
| just before the lingering | 1 of 3 |
| making room as soon as two periods fit in the margin beyond 400 ms, as in all the trials above | 3 of 4 |
| ... only once 16 fit, which we kept | 1 of 4 |

A trace of each agent's last rounds, in boots of 1,024 on 8 cores, bore that out. A guest entered about 100 ms after its first round, with a margin of 430 to 630 ms. It asked to sleep for 10 ms, and its next round ended 350 to 770 ms later.
Its earlier gaps, of under 150 ms, gave no warning. We think that the scheduler makes it pay for its start, while 128 others on its core are starting too.

So an agent's first entry now needs a margin of one tick for each guest on a core that the crowd may spin on, up to 1 s. That changes nothing up to 25 guests a core, or 12 if the daemon has no priority.
Each row is five boots, in turn with five that had no such rule. A *near miss* is a gap of over 60% of the margin, dropouts included.

| | boots with a dropout: without; with | near misses | |
|---|---|---|---|
| until the trial of 1 s is over | 3; 0 | 34; 1 | on a round trip of 600 ns, a guest took over a second to enter, and three tests failed |
| **only in the first 400 ms of its rounds** | 1; 0 | 19; 0 | so it does nothing on such a path |

With the kept rule the boots took 2.0 to 3.4 s, and without it 2.0 to 3.9. It should cost about 0.1 s, which that noise hides.
Going by whether the count of guests still grows lost on the trace: that count stands still for 100 ms at a time in mid-boot.
