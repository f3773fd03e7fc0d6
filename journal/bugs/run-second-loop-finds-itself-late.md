# Under `cotime run`, a second loop finds itself late

**Found by** the developer who rebuilt `cotime run`, as a remainder of that work.

**How it shows.** It fires on its ticks, but its own clock shows it up to a period past its deadlines.

**Cause.** All threads have [one clock](../one-clock-for-a-run.md).

**Open.** Take two loops of one period, whose deadlines are d apart. On the schedule they fire at the same moment, and one clock has one value then. So one is late by d, or the other is early.
A clock for each thread hid that, and made time go back between them.

A timed wait or one-shot timer that counts from such a loop's deadline therefore ends too soon after its tick. We gave those the loop's delay, as its sleeps get, and took that out again.
Nothing in a deadline says what it counts from: a tester's time-out of 2 ms from now lasted 32, and a wait until just before the next deadline made its loop skip every other one.

A loop that this lateness makes skip its deadlines steps the clock until it is punctual. A faster loop then has a tick twice for each of its periods in that step. The only other choice leaves the first off the schedule.

**Test.** Three of tests/run/test_open_bugs.py are expected to fail.
