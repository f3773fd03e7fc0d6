# Under `cotime run`, a busy loop is late for a few ticks as it locks

**Found by** the tester of programs, by reading.

**How it shows.** A loop of 100 ms works for 80 ms in each period. If its deadlines are 90 ms after the ticks, its third to sixth sleeps end 70, 50, 30 and 10 ms late. At 50 ms it is two sleeps, and at 10 ms none.
The report counts them as late. The same happens when it takes a new phase after a move.

**Cause.** The clock steps forward to put its deadlines on ticks. That takes the step out of its spare time, which it earns back at 20 ms in a period.

**Open.** The loop is still at work when the tick before its deadline comes. So it can be on time only at the tick after, when the kernel's clock is past that deadline. That leaves three choices:

| choice | what it breaks |
|---|---|
| Take the later tick, and have the clock stand or go back until then | The clock keeps the host's rate and never goes back, for every thread of the run |
| Take the later tick, and leave the clock alone | The loop finds itself late at every tick, for good. A busy one takes that for an overrun |
| **Take the earlier tick** | A few late ticks, once |

Spreading the step over several periods hides the lateness from the program, but those ticks are just as far from the schedule.

A fourth way [was built](../../experiments/run_recovery/hold-back.patch): sleep to the later tick, and leave that sleep out of the clock if nobody has read it meanwhile. With deadlines 50 ms after the ticks:

| program | lateness in ms, today | with the patch |
|---|---|---|
| one thread | 30, 10 | none, but its clock has lost 50 ms |
| a second thread reads the clock | 30, 10 | 80, 60, 40, 20 |

Whether another will read is known only after the sleep, so a program with threads gets later. One with a single thread measures a span as shorter than it was, by up to a period, where today its clock only gains. So the patch was not taken.

**Test.** `ABusyLoopIsLateOnlyUntilItsSpareTimeHasMadeUpForTheStep`, in tests/library/run/loop_test.cpp, holds it to the figures above, and expects the failure.
