# Recovering without overshoot

After a frozen pause the clock must catch up 30 s within 100 ms, and never pass the reference by more than 250 ns. The
frequency is unknown again, so the first interval grows by 4 µs a round on each side.

| what the clock aimed at | what went wrong |
|---|---|
| the near edge, with the edge's own slope, for 15 ms | After a 20 ppm step the clock was only 400 ns off, and following the receding edge took it to 4,804 ns. A clock within 2 µs now keeps the estimated slope. |
| ... then the estimate | With 16 to 30% of messages lost, it rested on two or three cold samples: overshoots of 2 µs in the fleet simulation. |
| ... once the filter's variance is small | 539 ns. The variance took a round of one sample for a full one. |
| ... with thin rounds counting for less | 254 ns under loss, and 747 ns with 84% of samples late. Statistics alone would not keep a promise. |
| ... and then no more than 220 ns past the edge for 300 ms | 52 and 123 ns in 40 virtual hosts. But on clean paths it raised the worst error while SYNCED from 90 to 174 ns in virtual time. |
| that last limit only once a round was thin or out of line | 852 ns with 84% of samples late: rounds that are all late agree with each other. |
| ... or had a long round trip, or a belief in asymmetry | Kept. At most 210 ns in 90 virtual hosts with late samples, and 98 ns of worst error on clean paths. |

A clock that was first set from stalled samples also swung to and fro, by up to 4.4 ms on starved cores. It now holds still
inside an interval wider than 10 µs, and such rounds do not start the estimate.

## When to say SYNCED

With frequency proved over a span T and a half-width h, the bound after a further D is h x (1 + 2D / T). To survive a 50 ms
preemption at h = 400 ns takes T = 80 ms, and the goal for recovery is 100 ms including wake-ups. Insisting on it for 75 ms gave
live recoveries of 102 to 106 ms. The demand now falls away from 55 ms on, which leaves a guest on a slow path open to a
preemption for a round or two.

Counting the envelope's step once, inside the proved frequency interval, makes every limit age at the same rate. So the proof
keeps one interval and not a history, and a restarted agent can read all of it back from the page.

## Live

On six cores of a heavily loaded machine, one Ferrowind run each, just before the last row above; worst guest, with the reader's bracket:

| | p99 | worst | SYNCED after the 6 s outage | after 20 guests resume at once |
|---|---|---|---|---|
| default | 131 ns | 240 ns | 62 ms | 135 ms |
| ring alone | 147 ns | 341 ns | 59 ms | 186 ms |

The slow resumes were our own doing. Replayed, one recorded run took 69 to 122 ms, because rounds that mix dies count for less
and the estimate was slow to be called steady. Asking for a deviation of 170 ns and not 100 made that 51 to 71 ms at the same
error. It also brought back overshoots of 290 ns with late samples, since the edge recedes between rounds; the limit now allows
for that (at most 167 ns in 100 virtual hosts). The price is a worst error of 241 ns, not 98, on Ferrowind in virtual time, at an
unchanged p99 of 67. This has not been measured live.

With the limit always on, the worst errors had been 400 and 285 ns. In virtual time the same recovery takes at most 64 ms.

## A wide path, and an agent that dies early

Two independent checks found cases that the first design missed.

- With 800 ns of steady hidden delay, a resumed guest became SYNCED and dropped out within 300 ms: the run-out drew its aim to the near edge, and the far edge was then over
  1 µs away. Letting the reserve override the run-out removed the dropout, but overshot by up to 330 ns on lopsided samples, and overshoot is a promise. So on an interval wider than
  850 ns the guest now waits out the run-out. In virtual time that gives no dropouts, and recovery in 220 ms at 600 ns of delay and 410 ms at 1,200.
- An agent that died 20 ms into a slew of a second left it aimed along a barely known frequency, and the clock ended 760 ns past the reference. A long slew now stays aimed at the edge (17 ns).

## What is left of the error

On later live traces of the ring, the median guest's true p99 was 53 and 55 ns, and the worst guest's 83 and 87. We guessed that the moments after a recovery set these figures.
That is so only for the worst guest (50 ns without the first second after each recovery). The rest is the path: the error sits at about -15 ns, and at +50 while a guest shares the daemon's die. Five
other block statistics and a bandwidth of 1.5 rad/s gained at most 10 ns on one ring trace and lost up to 20 on the other, so nothing changed. The checker's bracket adds 40 to 60 ns on top. Most of this
later proved [curable](precision.md).
