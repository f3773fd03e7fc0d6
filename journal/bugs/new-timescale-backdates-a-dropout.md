# A dropout across a new timescale began in 1970

**Found by** the tester of the clients.

**How it showed.** A guest's agent was down, and the daemon came back on `tai`. If the guest then booted or lost a file, `cotime events` listed a dropout of 57 years, in 10 cases of 10.

**Causes.** The host took any SYNCED report for one on its own timescale, and subtracted the two times. Only the same guest's later account would have corrected that.
And after a lost page, the agent moved its dates to the new timescale twice: once for the loss, and once because the new page had begun on the old timescale. The correction by UTC then took the step away once too often.

**Fix.** The host compares two times only if the report's epoch names its timescale, as the audit's record already did. That replaces three conditions. Such a dropout is dated at the new daemon's first look, and the time before it has no proof. The agent moves its dates in one of the two places.

**Where else.** Every date in src/events/watch.cpp goes through that one function. `account_of` had the right rule.

**Tests.** `WatchTest.AReportOnAnotherTimescaleIsNotDatedByThisOne` and `StatisticsTest.AlsoIfTheNewPageBeganOnTheOldTimescale`.
