# The rescuer goes by rounds that were served

## The problem

Beside a cycle with 45 to 100 µs of each period free, [a guest dropped out for seconds](bugs/short-sleeps-starve-the-agent.md), and [saw a jump up to 1.3 s late](bugs/jump-is-seen-late-beside-a-cycle.md).
The rescuer had three signs of health, and none of them was an exchange: 50 µs of CPU time, a round that had ended, and a lateness of under an eighth of the margin.

## The rule

One deadline counts from the last round that was served. It is the earlier of two times:

- the promise for an unannounced jump, less room for the round: 8.6 ms on an own oscillator, and 128 ms on a shared one;
- one period plus an eighth of the holdover margin.

A guest with no margin gets 40 ms, as before. The thread has the least real-time priority for the last quarter of its slack, and is lifted over the controller when the slack ends.
A round is not served if all its exchanges took over 2 µs and another task took its core. A silent daemon or a slow path alone does not count, since no priority would mend those.

Crowds are the reason for the old excuses. They now get one rule too: guests that share the host's kernel are rescued at most once in as many milliseconds as there are guests to a core, and rest that long after two failed turns. From ten to a core, the promise for a jump [gives way too](bugs/lifted-crowd-starves-the-daemon.md). A VM's priorities take nothing from its neighbours, so it counts as alone.

## The options

The first three rows are the tester's, from a patch in which the timing thread raised itself. All are on a busy AMD EPYC VM.

| option | dropouts at 50 to 75 µs free | on a steered reference | jumps that outlasted 9 ms |
|---|---|---|---|
| 0.8.0 | 19 guests of 27 | 9 of 12 | 45 of 80 |
| CPU time is no excuse | none | 4 of 6 | 26 of 54 |
| and a lift after 50 ms of cut rounds | none | none, but the margin fell from 350 to 20 ms | not run |
| **the deadline** | none of 9; the least margin was 1,575 ms | none of 6; the least margin was 320 ms | 0 of 60; the longest took 8 ms |

Lifting every round also passes. It was not chosen, since it interrupts a controller that leaves room, and since a crowd of such agents would outrank the daemon.

## The sweep

Real programs ran beside 24 cycles, from 100 Hz to 16 kHz, with 20 µs to 8 ms free or no sleep at all. Each ran once for 3.8 s, with one marked pause. No guest had any other dropout.

| | own oscillator | shared | steered, beside a busy loop | on `tai` |
|---|---|---|---|---|
| the slowest recovery, ms | 76 | 54 | 69 | 47 |

In emulated VMs, only the controller that never yields was run, on the stock and the real-time kernel.

## The cost

See [the controllers' hold-ups](hold-ups.md#what-the-rescuers-deadline-costs). A controller of 100 Hz that takes 85% used to be left alone at any price. On an own oscillator it is now interrupted, since its work outlasts the 9 ms less a period.

The timing thread of an own oscillator now sets the rescuer's timer in every round, where it did so ten times a second.

## What went wrong on the way

- We meant to exempt a guest from the crowd's rule if it has a cycle. But hundreds of guests with a cycle each are a crowd too, and a controller that is no member posts no cycle.
- The first draft lent the least priority again and again to a thread that had its core. A thread that spins for ever would then have starved the watchdog on a single vCPU. The rescuer now rests for as long as such a thread has been late.
- We expected no lift beside a cycle of 1 kHz and 50%. A trace of 500 rounds showed a median of 71 µs from the due time to the end, but about 3% of them took over 1 ms. They had waited for the daemon, and met the next tick. Those would break the 9 ms, so they are lifted.

## Not tried

A slow cycle often has a gap just before a round is due. Bringing the round forward into it would spare most lifts at 100 to 500 Hz. The bookings lie on a grid that guests share, so it would also add rounds.
