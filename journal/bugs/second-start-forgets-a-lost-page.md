# After a lost page, a second start in one outage forgets the dropout

**Found by** a tester of [the fix for a leap that was booked as an outage](leap-is-booked-as-an-outage.md), and repeated by the fixer of the records.

**How it shows.** The daemon and the agent were killed, and the page and `PATH.last` deleted. An agent started 6 s later, and was restarted before the daemon returned.
The guest had no clock for 8.2 s, but then had 0 dropouts and 0 s outside SYNCED. Without the last restart it had 1 dropout and 7.2 s. No reading is affected.

**Cause.** An agent [bridges a lost page](lost-page-books-the-uptime.md) from the report that it inherited, once its clock is set. Until then it writes reports that have no time, epoch or end of SYNCED, so the next agent has nothing to bridge from.

**Fix.** While its clock is unset, an agent hands on those fields and the status in four spare words of its `SyncReport`. An agent of release 0.4.0 writes zeros there, which mean that there is nothing to bridge.

| option that lost | drawback |
|---|---|
| Keep those three fields while the clock is unset | `cotime status`, the guest's log and `new-epoch` would take them for the present ones |
| Write no report until then | The host would call a living agent silent |

**Test.** `StatisticsTest.CountsALostPageThoughTheAgentRestartsBeforeItHasAClock`, in tests/agent/statistics_test.cpp, with up to three starts.
On the programs, the same steps gave 0 dropouts before the fix and 1 after it.
