# UTC and TAI within a microsecond

**Superseded in part** by two fixes: a translation has [no bound from 20 ms after the last look](bugs/utc-wrong-while-the-daemon-is-down.md), and [no segment spans an outage](bugs/small-step-in-an-outage-stays-wrong.md).

## The problem

The first translation was one offset, measured ten times a second and carried by the agent. It had no rate, so a host whose crystal is
54 ppm off gave up to 5.8 µs of error, and fed that to chrony. Its bound assumed 500 ppm, while chrony slews at 83,333. It kept the
reading's status, so SYNCED came with a bound of 25 to 50 µs.

## What bounds the system clock

Between two looks, only a limit on steering does. The kernel's is 22.6%: a tenth by the tick's length, an eighth by the phase-locked
loop, and twice 500 ppm. (The kernel's PPS discipline can go faster, and would be taken for a step.) Looking often enough for that to
give 1 µs would take a look every 4 µs. So with nothing declared the bound is milliseconds, and SYNCED needs the operator's word.

"The rate changes by at most L in any 10 s" is an oscillator's envelope, with a step of L and a drift of L / 10 s. So `sync::Proof` serves
unchanged, with the reference as its counter. It gives the interval for the rate, and its contradiction is the alarm. It is given a
largest rate of 1%, not the kernel's: the proof stretches every figure by that, 1.7 times at 22.6%, and a slew that lasts over 10 s would
otherwise be trusted just before it ends.

The published bound starts from the last look's own bracket, not from the proof's intersection. A small breach is noticed only after a
few looks, and by then it has pushed the intersection off the truth.

After a breach there were three choices. Using the limit again at once repeats the wrong readings at each breach. Widening it to what
was seen makes one slew cost SYNCED until a restart. A hold-down that doubles was taken: it has a way out, covers steps too, and the
number of misleading moments grows only with the logarithm of time.

## Why a history

Samples are translated after they are taken, and a step must void those from its gap and no others. One line and the time of the last
alarm would void everything older, and would be wrong for old samples after any change of rate. So the region keeps straight segments.
The daemon grows one while some line from its start passes near every look, which takes one interval of rates and no memory of the looks.

A table of knots that merges the cheapest pair would degrade more gracefully. It was not built: it must be rewritten whole in each
region, its errors add up with each merge, and a new daemon would have to trust a guest's memory to carry it on. With a ring, the daemon
keeps no state about any region.

How near is "near"? The first rule allowed the look's error plus the start's, which provably never breaks a steady clock's segment. That
was the wrong thing to guarantee: a needless break costs a slot, while the tolerance is the true error under any gentle steering. In
virtual time, over 200 s at 54 ppm with a limit of 1, the rate drawn afresh as shown:

| steering | both errors: worst added error, segments | the larger one |
|---|---|---|
| none | 10 ns, 0 | 10 ns, 0 |
| ±0.05 ppm, once a second | 120 ns, 5 | 66 ns, 11 |
| ±0.1 ppm, 16 times a second | 118 ns, 1 | 66 ns, 6 |
| ±0.5 ppm, once a second | 138 ns, 85 | 74 ns, 123 |
| ±0.5 ppm, 16 times a second | 123 ns, 31 | 77 ns, 106 |

The bound fell from 218 to 148 ns with it. The worst row still leaves 44 s of history, against the clock page's few seconds. On a real,
unsteered kernel clock, 45 s made no second segment and no breach.

At first a new daemon left its predecessor's outage unbounded, though readers had been given bounds throughout it. A 300 ms crash then
cost a batch its samples. Now the old segment reaches on to the new daemon's first look, if both had a limit and that look agrees.

## Leap seconds

The arithmetic runs on UTC as it would be without the leap, and each segment carries the leap's instant. So the leap is no event for the
daemon, and readers apply it while the daemon is dead. Three traps, each with a test:

- `adjtimex` is a system call and runs on another thread, so its report can be from the other side of the leap. It is adopted only if its
  TAI offset matches the look's.
- The kernel's flag stays up after the leap, and an unsynchronized kernel hides the state that says so. There, only a month's last day counts.
- A kernel that was never told the TAI offset counts leap seconds from 0, so "unset" is anything under 10 s.

## Corners

| case | what follows |
|---|---|
| A steady correction of up to 0.5% | It adds almost no true error, since the rate is measured |
| A step that is small enough to pass for steering | It is within the bound. Between a daemon's first two looks that can be 0.1 ms, so those readings are not SYNCED |
| The clock runs over 1% fast or slow | That does not count as keeping a suspended limit, since such a correction must soon end |
| A daemon starts, or an alarm ends, in the last second of a day | It cannot tell whether that second has come before, so it gives no bound until midnight |
| The clock is stepped on the day of a leap second | Linux drops the leap, but goes on announcing it. The daemon finds that out within 20 ms of midnight, as it would a step |
| With a PTP device as the reference, the system clock steps forward while no daemon runs | That looks like a reference that was set back, so translations have no bound for the length of the step |
| A step comes while the reference has an alarm | It is counted once the reference is fine again |

## Cost

On an AMD EPYC VM, with `bench_translations`:

| ns a sample | one call each | array, to UTC | array, from UTC |
|---|---|---|---|
| in the open segment | 54 | 8 | 13 |
| spread over 16 older segments, in any order | 350 to 530 | 16 to 24 | 37 to 55 |

A call checks the seal of what it reads and keeps nothing, so `cotime_now` and the handle are untouched. The first version read the
history again at each change of segment, which a shuffled array would have paid for at every sample.

The daemon at first read a region's current copy as readers do, retrying while the count of writes moves. A guest can move that count for
ever, and would have held the timing thread. It tries once.

## The checker

A translation that was wrong within 20 ms of a step was at first only listed, and the run passed. No other wrong reading is excused, so
now the run fails and the breach names the step. Readers translate some readings again later, and always those that were wrong, which is
how a planted library that never voids a stamp is caught.
