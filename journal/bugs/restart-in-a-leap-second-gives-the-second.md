# After a restart within a leap second, `cotime_from_utc` gives the second of the two moments

**Found by** the tester of the clients, in a live `cotime sim`.

**The promise.** For a UTC that comes twice because of a leap second, `cotime_from_utc` gives the first moment (docs/utc.md).

**How it showed.** The daemon was killed 0.1 s before an inserted second, and started 0.2 s later. A reading from 0.3 s before the leap was translated to UTC, and 4 s later back again.
The result was SYNCED with a bound of 258 ns, and exactly 1 s after the reading. With the restart 1 s later, it was the reading's own time.

**Cause.** The new daemon finds the leap over, so its first segment has no leap in its calendar, and begins inside the repeated second. `Translator::to_reference` takes the newest segment that does not start later, as is right after a step back.

**Suggested fix.** In `to_reference`, prefer an older segment whose calendar has an inserted second that holds the time, if the newer one's TAI offset is that calendar's after the leap.

**Open.** The test is `RepeatedSecond.GivesTheFirstAfterARestartWithinIt`, in tests/utc/calendar_test.cpp.
