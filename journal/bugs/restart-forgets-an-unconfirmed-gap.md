# A restart of the agent forgets a gap that waits for an exchange

**Found by** a tester of [the fix for a leap that was booked as an outage](leap-is-booked-as-an-outage.md). Neither 0.4.0 nor the code before that fix shows it.

**Promise.** `cotime_guest_outside_synced_seconds_total` adds a gap of over 3 s once an exchange has confirmed it. Counts outlast the agent.

**How it shows.** With the daemon down, the agent was killed or stopped for 6 s. It ran for a second, and was restarted before the daemon returned. An application was outside SYNCED for 6.3 to 6.5 s, and the total rose by 2.1 to 2.2 s, in both runs. The event log was right, and so was the total without the last restart.
A like shortfall came when the page and `PATH.last` were lost before the two starts. That was not traced.

**Cause.** The gap waits in `Statistics::unbooked_`, which is not in the report that the next agent inherits.

**Open.** A fix to try: keep it in a spare word of the report.

**Test.** `StatisticsTest.BooksAGapThoughTheAgentRestartsBeforeAnExchangeConfirmsIt`, in tests/guest/statistics_test.cpp, is expected to fail.
