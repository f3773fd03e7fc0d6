# One clock for a run

## The problem

In [its first design](unchanged-programs.md), `cotime run` gave each loop's thread an offset of its own, so that every loop could look punctual. One loop led, and gave its offset to the other threads.
The tester of programs found seven bugs in that, and six took no fault: [equal deadlines a period apart](bugs/run-equal-deadlines-fire-apart.md), [a fast clock](bugs/run-restarts-speed-up-the-clock.md),
[clocks that part](bugs/run-threads-clocks-part.md), [timers that change ticks](bugs/run-pooled-timers-lose-ticks.md), [a lost period](bugs/run-second-loop-skips-a-tick.md),
and time that goes back [in a new thread](bugs/run-clock-goes-back-in-a-new-thread.md) and [as a child starts](bugs/run-clock-goes-back-as-a-child-starts.md).

## The design

The ledger holds one offset, and one floor for each moved clock. It also holds the *lead*: a period, and the exact distance between the program's clock and the schedule, modulo that period.

- Anybody who takes a fix corrects the offset to the nearest value that keeps that distance. So drift and a disruption are one case, and no process needs to know another's count of disruptions.
- The command does so too, every 10 ms, but only for drift. The clock then has the host's rate however slow the loops are.
- A loop's tick follows from the exact distance, in integers. Noise cannot choose between two ticks.
- A loop that does not lead takes the tick at or after its deadline.

A process in another time namespace subtracts that namespace's offsets before it touches the floors. Otherwise it would stop everybody's clock for as long as it is ahead.

## Which loop leads

| option | outcome |
|---|---|
| The first to lock | Not built. A timer for chores, or LinuxCNC's base thread, would leave the servo thread up to a period late by its own clock |
| The one that `--period` names | Not built. With `--period 1s`, a 1 ms loop would fire a thousand steps at once |
| **The fastest; among those of up to 1 ms, the one that is named** | A slower loop is then late by less than the faster one's step |

A leader has ended once it is overdue by more than the newcomer's step. That needs no constant, and at worst doubles a stall that the leader has already had.

## What we got wrong at first

A second tester read the change within the hour.

| first try | what went wrong | now |
|---|---|---|
| A follower's delay was 0 while the clock was untrusted | A 100 ms loop had periods of 50 and 150 ms at a marker | It keeps its delay |
| A fraction down to an eighth began on a tick of `--period` | A 10 ms loop fired up to 8 steps back to back, at its start and after a move | Only a half does. A loop that acts on every fourth step has a divider that we cannot see, as has any loop |
| Only a timer's unproven first step was limited | With a restart after every second expiry, the clock ran up to 23% fast | Steps have a budget of two periods, which refills at 500 ppm |
| A loop that stopped gave up the lead | So did a steady loop of the same period, which then fired between its ticks | Only a loop with no company does |
| A follower with no room stepped once, by under 1 ms, or was let go | A half-busy 20 ms loop stayed off the schedule | It steps by 1 ms in each period until it is punctual |
| Only sleeps that repeat got a follower's delay | A pulse of a new width lasted 2 µs and not 2.4 ms | So does any sleep that counts from the tick |
| Any repeated pair of steps was a new loop | LinuxCNC's base thread, which skipped at random before it had a priority, took some 40 lines of the report | Such a beat must last for eight deadlines |

## Measurements

Two guests as processes, with each loop under `SCHED_FIFO` on a core of its own, for 3 s at a time. The machine had a load of over 40 on 32 cores, so the tails are mostly its noise.
0.6.0 and the first form of this design took turns three times. The last column is one run of the final form, at a quieter moment.

| median skew at 1 kHz, µs | 0.6.0 | first form | final |
|---|---|---|---|
| cyclictest | 0.41, 0.50, 0.23 | 0.50, 0.47, 0.58 | 0.23 |
| LinuxCNC's servo thread alone | 0.52, 0.57, 0.19 | 0.68, 0.63, 0.52 | 0.27 |
| below a base thread of 250 µs | 4.5, 5.6, 4.7 | **17.6,** 4.3, 5.7 | 2.7 |
| below one of 50 µs | it did not run | 0.09, 4.3, **16.3** | 3.9 |

| p99, µs | 0.6.0 | first form | final |
|---|---|---|---|
| cyclictest | 42, 448, 7.6 | 227, 144, 95 | 14 |
| the servo thread alone | 6.0, 110, 18 | 398, 76, 31 | 4.1 |
| below 250 µs | 43, 247, 57 | 374, 348, 24 | 17 |
| below 50 µs | | 207, 157, 370 | 15 |

Below the 50 µs thread, the servo thread slept to 0 to 5 of its 3,000 ticks in 0.6.0, to 2,998 or more in the first form, and to all in the final run. A base thread on the same core and tick runs first, which is where the microseconds come from.

After the later fixes to pulses and timers, we ran it again: three times 2 s each, on a machine with a load of over 100.

| median skew and p99, µs | 0.6.0 | then |
|---|---|---|
| cyclictest | 0.27 (21), 0.22 (2.8), 0.23 (21) | 0.35 (4.0), 0.21 (2.4), 0.22 (2.0) |
| the servo thread below 250 µs | 2.6 (61), 4.4 (44), 3.4 (81) | 2.8 (259), 3.8 (38), 3.7 (103) |
| below 50 µs | it did not run | 3.8 (205), 8.0 (301), 6.0 (262) |

Once more after the fixes to duplicates and bad pointers: three times 3 s each, at a load of about 20.

| median skew and p99, µs | no `cotime run` | 0.6.0 | then |
|---|---|---|---|
| cyclictest | 102 to 479 | 0.20 (97), 0.29 (24), 0.30 (56) | 0.55 (268), 0.35 (278), 0.32 (82) |
| the servo thread below 250 µs | 6.9 to 314 | 2.8 (90), 2.8 (58), 2.8 (46) | 2.5 (51), 2.6 (266), 3.2 (192) |
| below 50 µs | 122 to 438 | it woke 12 to 88 times in 4 s | 4.4 (184), 3.7 (889), 4.1 (401) |

Those tails looked worse, so cyclictest took ten more turns, as the load rose to 88. The middle p99 was then 169 µs in 0.6.0 and 106 after, so the tails are noise.
The middle median was 0.31 and 0.46 µs, and 0.39 just before these two fixes. So the new design may cost 0.1 µs there.

## The cost

- A second loop finds itself late by up to a period. After a move it may have one long period.
- A loop that has used up the budget is late in the same way. So is one that [begins again beside others](bugs/run-trains-make-a-servo-fire-twice.md).
- One-shot timers and timed waits that count from a follower's deadline do not get its delay.
- Every process of a run now writes the same cache line when it reads the clock. We did not measure that.
