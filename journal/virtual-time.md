# Virtual time: each guest alone, from start to end

**Superseded in part** by [one round, written once](state-machines.md). Virtual time now runs the shipped state machines, and no longer draws the daemon's plan beforehand.

## The problem

400 hosts × 24 guests × 10 minutes is about 5 billion exchanges. At 100 times real time a host on one core, each may take 400 ns, including the real encoding
and decoding of four messages and the real synchronizer.

## The design

The usual design is one event queue for a host, with a handful of events for each message. It was not built: that budget leaves little room for a heap, and 24 interleaved
synchronizers would evict each other from the cache. Guests affect each other only through the daemon's absences and the ring's backlog, and both can be settled beforehand.
So the daemon's plan is drawn first, and then each guest runs alone as straight-line code that asks for time to pass. The price is that guests never queue behind each other, so virtual time says
nothing about how many guests a daemon can serve.

Readings are taken on both sides of every publish and every fault, where error and bound are at their worst, and at random in between. That is about 3 a round, not 400.

The page's model may fall back on the highest reading so far only after a disruption. If it always did, "never backwards" would hold by construction and test nothing.

## What the model has

| part | in virtual time |
|---|---|
| paths | a crossing between cores takes a floor plus an exponential extra, more for the first of a burst and often less for a hurried one. A stream gets two looks in each direction (`src/sim/virtual/wire.cpp`) |
| the daemon | its stamps, queues, stalls and outages, and when it listens for each guest's rounds; not its CPU, so guests never wait for each other |
| the clock page | its rules, but not its memory or races, which live runs and the model checks cover |
| readings | exact, on both sides of every publish and every fault, and at random in between. `reads_per_s` is ignored |
| `rogue` | a flood is 20 µs of ring backlog, a scribble loses 90% of ring requests, and a jam does nothing to others |
| `load`, `quota` | there is no scheduler, so they become `gaps`. Under a load, the daemon and each selected guest lose 30% of the time, in gaps of 10 to 300 ms. A quota takes the rest of each period |
| calibration | carried across restarts, perfectly |
| `disk`, `file`, `save`, `second_host`, `fires_per_s`, gaps of a vCPU, and the keys that choose cores | not modelled; the events show as never landed |

`--random-paths` draws the path: up to 1.5 µs of hidden delay and 3 µs of jitter, from 2% to all of the exchanges clean, bursts of up to 200 ms, ramps, a transport, a rate from 4 to 1,024 Hz,
and a pause or outage every few seconds. A policy that was tuned on one file does well on that file, so judge it on paths that it has not seen.
`--random-faults` draws no `frequency` event if any guest has a shared oscillator or an envelope of its own. It puts most lost files inside a pause or an outage.

## Speed

CPU time for 100 hosts of scenarios/fleet.toml, on a machine that was busy with other work: 573 s at first (105 times real time), and 736 and 804 s (82 and 75 times) later, with
a larger synchronizer and a heavier load; the two causes were not separated. `ptp::encode` is the largest item, at 22%. Encoding in place gave 0.92 to 0.99 s for 100 s of one host, against 0.99 to 1.11 s, which is
within the noise. A shortcut in the draw of a message's fate gave nothing. Neither was kept.

A later look at single instructions showed that the 22% was not work but stalls: a message written field by field was at once copied with wide loads, first inside `encode` and then by its caller. Presumably the first attempt had only moved the stall
to the next copy. With `encode`, `decode` and the queue of replies all working in place, and the test for "no fault is active" inlined, one host took 3.9 s and not 5.9 (155 times real time, not 101), with the very same findings.
No function now takes more than 7%.

## What it found

The first 100 hosts broke no bound and no order, and two other promises. Neither shows in the shipped scenarios.

| finding | cause |
|---|---|
| 720 ns of one-way hidden delay kept guests in HOLDOVER for as long as it lasted, though the interval was narrow enough for SYNCED (1 host in 100) | The learned asymmetry put the estimate near one edge of the interval, and the bound is the distance to the other. The target is now pulled in, which trades true error for staying SYNCED |
| After a frozen pause with 16 to 30% of messages lost, or most samples late, the clock overshot by up to 560 ns (5 hosts in 100), and by 2 µs in a scenario cut down to provoke it | The clock left the interval's edge for an estimate that rested on very few samples. It now stays near the edge until the estimate matures |

A later run also found a false accusation by the checker; see [checker.md](checker.md).

With all three fixed, at commit 4551d79, seeds 1 to 400 broke no promise in 2.0 billion readings. The slowest recovery took 1.10 s and the worst overshoot was 141 ns. The worst guest
had 4 dropouts; on the one host examined, all 64 came while the guest's own agent was dead or hung.

## The model was too kind at first

Crossings began as 200 ns plus jitter, a guess. Live traces then showed two modes, about 290 ns and about 105 ns, and the model now has both. Even so, the first virtual ferrowind.toml run
gave a p99 error of 35 ns where a live run gave 171 ns, about 45 ns of which is the bracket. Virtual figures compare logic, and predict no machine.
