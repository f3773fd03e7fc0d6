# A restart of the agent forgot a gap that waited for an exchange

**Found by** a tester of [the fix for a leap that was booked as an outage](leap-is-booked-as-an-outage.md). Neither 0.4.0 nor the code before that fix showed it.

**Promise.** `cotime_guest_outside_synced_seconds_total` adds a gap of over 3 s once an exchange has confirmed it. Counts outlast the agent.

**How it showed.** With the daemon down, the agent was killed or stopped for 6 s. It ran for a second, and was restarted before the daemon returned. An application was outside SYNCED for 6.3 to 6.5 s, and the total rose by 2.1 to 2.2 s, in both runs. The event log was right, and so was the total without the last restart.
A like shortfall came when the page and `PATH.last` were lost before the two starts. That has [another cause](second-start-forgets-a-lost-page.md).

**Cause.** The gap waited in a member of `Statistics`, and not in the report that the next agent inherits.

**Fix.** The report holds it, in a word that was spare. A second word says how much has been booked since the last exchange.
With the first word alone, the next agent would count the whole outage as room for the gap, and so book a leap of the counter up to that length.

An agent of 0.4.0 passes both words on unchanged. After a second upgrade, a stale gap can add no more than the time between that agent's last exchange and the next one's first.

**Tests.** `BooksAGapThoughTheAgentRestartsBeforeAnExchangeConfirmsIt` and `BooksNoLeapThoughTheAgentRestartsInTheOutage`, in tests/agent/statistics_test.cpp.
