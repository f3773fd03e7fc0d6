# `cotime run` misjudges a loop whose other sleeps it has not seen

**Open.** **Found by** the test of drawn programs.

**How it shows.** The report says on time in each of these cases.

| the loop | what happens |
|---|---|
| has several absolute sleeps, and starts afresh or leaves one out before it has made the first two | Another sleep than the first may be put on the tick |
| has several, makes no call for a deadline that has passed, and is so late in its first periods that only one of them ever repeats | That one is put on the tick, and the delay may use up the others |
| is not the leader, makes no call for a deadline that has passed, and adds a second sleep later | That sleep is shorter by the delay, or is left out |

**Cause.** The library sees only calls. In each row they are also those of a program that is served rightly: one with a single sleep before its loop, or one with a single sleep in each period.

**What was weighed.** The longest gap could decide for every loop, as it does for relative sleeps. That mends the first row, but moves the tick of every absolute loop whose pulse takes over half of its period.
To give no delay to any loop that reads the clock mends the other two, but takes most second loops off the schedule.

**What to do.** Call `clock_nanosleep` whatever the time is, and let a loop start afresh only after its first period.

**Tests.** `TickChoice.IsTheFirstSleepThoughTheLoopBeginsAgainBeforeItsSecond` and `TickChoice.ASecondLoopKeepsAPulseThatItAddsLater` are expected to fail.
