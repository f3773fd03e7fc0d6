# Under `cotime run`, a second loop finds itself late

**Found by** the developer who rebuilt `cotime run`, as a remainder of that work.

**How it shows.** It fires on its ticks, but its own clock shows it up to a period past its deadlines.

**Cause.** All threads have [one clock](../one-clock-for-a-run.md).

**Open.** Take two loops of one period, whose deadlines are d apart. On the schedule they fire at the same moment, and one clock has one value then. So one is late by d, or the other is early.
A clock for each thread hid that, and made time go back between them.

**Test.** `test_each_loop_finds_itself_punctual`, in tests/run/test_open_bugs.py, is expected to fail.
