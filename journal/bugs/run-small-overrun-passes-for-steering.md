# `cotime run` took one small overrun for steering

**Found by** the tester of applications.

**How it showed.** A loop of half `--period` overran by 5 µs and started afresh. It was reported as steered, and stayed off the schedule. 0.7.0 did not do that.

**Cause.** Such a loop is judged over the whole `--period`, since it may be one with a pulse. Its new deadline came about that long after its last tick.

**Fix.** A deadline is no correction if the loop has read the clock and left out the half in between. To compare it with the last reading, as for other loops, misses those that read the clock once more before they sleep.

**Test.** `SteadyLoop.OfHalfTheSchedulesPeriodMayBeginAgainAfterASmallOverrun`.
