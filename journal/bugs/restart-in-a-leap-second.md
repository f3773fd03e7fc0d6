# After a restart of the daemon in a leap second, `cotime_from_utc` is a second off

**Found by** the tester of the clients and connectors, in a live simulation.

**How it showed.** The manual promises the first of a repeated second's two moments. With a daemon that started during the repeat, `cotime_from_utc` gave the second one, SYNCED, for as long as it was asked.

**Cause.** The new daemon found the leap already applied, so its first segment had no leap in its calendar, and covered a part of 23:59:59. The newest segment that covers a time wins. An alarm in that second did the same.

| option | verdict |
|---|---|
| Rebuild the calendar from the kernel's `TIME_OOP` | An unsynchronized kernel hides that state, and the report may be 250 ms older than the look |
| Have the reader prefer an older segment that has the leap | There is none if the old daemon died before 23:59:59, and 0.4.0's library would stay wrong |
| **Begin no first segment in the last second of a day** | Chosen. It needs nothing from the kernel |

**Cost.** One start in 86,400 leaves UTC and TAI with no bound for up to a second longer, or two in a leap.

**Test.** `InsertedLeap.ARestartOrAnAlarmInItNeverGivesTheSecondMoment` and `RepeatedSecond.GivesTheFirstAfterARestartWithinIt`, in tests/daemon/utc/calendar_test.cpp, where another shows the cost. The test of an unset TAI offset began at 23:59:59 by chance, so its leap now comes a second later.
