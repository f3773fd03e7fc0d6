# Loops that follow another clock

## The problem

An EtherCAT master keeps its frames in step with its drives by adding a correction to each period. `cotime run` took any two exact periods for a steady loop, and [stepped the program's clock](bugs/run-knocks-a-steered-loop-out-of-step.md).
Such a loop cannot be on the schedule, since its phase belongs to the other clock. So the question is how to know it, without losing any loop that is steady.

## The options

Only the last was built. The others were lost on a counterexample.

| option | what goes wrong |
|---|---|
| Wait for more equal steps before a loop locks | Every steady loop reaches the schedule later, and a loop that corrects once a second still locks after each correction |
| Hold the loop on the schedule, and ignore its corrections | Its frames drift through the drives' cycle, and its servo winds up |
| Call any two nearly equal steps steering | A 3 kHz loop has steps of 333,333 and 333,334 ns, and a pulse may end near the middle of its period. Both are steady |
| Call any small change of phase steering | A loop that overruns by 3 µs, and counts anew from now, makes one |
| **Look for a deadline that is nearly one period after another, and does not count from a reading of the clock** | A loop that starts with exact periods is moved once. Nothing can tell it from a steady one then |

## The rule

A thread is judged to be steered at the first of these:

1. It is on the schedule, and sleeps to a corrected deadline in place of its next tick.
2. The period detector proposes a loop whose series of deadlines began with a correction. This is what keeps the clock from being stepped.
3. Its period has changed 32 times while it stayed about the same, and it has had no tick. This names the cause for a loop that is never proposed. A steady loop with eight sleeps is on the schedule sooner.

A timerfd is steered if a setting corrects its interval or its next expiry. One with no interval [is not judged](bugs/run-misses-some-steered-loops.md), since an event loop's time-outs waver too.

"Nearly" is within 1/64. The servos that we know of correct by up to 1%. It is taken of the schedule's period if that is shorter, so that a loop may change from 98 to 99 ms.

The verdict stops every step in the run, and not only that loop's. All threads have [one clock](one-clock-for-a-run.md), so a timer for chores that started later would knock the master out just as well.
After a move the clock stays where it is too, and steady loops reach their ticks by their delays. We weighed lifting this when the steered loop ends, but a timer that is corrected once a minute gives no sign of life between, and a master that restarts may begin with exact periods.

## Measurements

A model of a master ran in real time, with drives that were 2 and 30 ppm fast and 10 ppm slow, for 8 s each. At a load of 30 to 60 on 32 cores, three rounds in a row had no slip, which is ten frames running that are over 60 µs out of step.

On a busier machine the master slipped both with `cotime run` and without. So we recorded its clock and its wake-ups, in six runs each way. Its clock never left the kernel's by more than the 0.4 µs between two reads, which it also showed alone.
One run of each kind slipped. Those two had 856 and 1,226 wake-ups that were over 200 µs late, where the others had 5 to 353. The servo takes such lateness for an error of its phase.

## A wrong guess

The first form judged a loop by its own period. A 4 ms loop whose pulse crept through 2 ms was for a while a loop of 2 ms, and its next width, 2.001 ms, passed for a correction. A loop of half the schedule's period is now judged over the whole one.

The next form took three things that a stall does to a steady loop for corrections, if the deadline fell within 1/64 of the next tick: a pulse that ends a fixed time from now, a new start from a reading that is cut to microseconds, and a new start with another reading after it.
One such stall ended the loop's alignment for good. The first now shows by its equal distance from a reading, the second by the cut reading, and the third by a deadline that has passed.
We first excused every deadline that had passed. Of 2,000 masters that were stalled as they started, 12 were then moved. So that excuse holds only after a tick.

## What it costs

A steady loop that changes its period by under 1/64 at a time, or begins again within 1/64 of its next tick from anything but its latest reading, is left alone too. The report then says that its period is not steady.
So are [some loops with jitter](bugs/run-takes-jitter-for-steering.md), while [a few steered ones are missed](bugs/run-misses-some-steered-loops.md).
