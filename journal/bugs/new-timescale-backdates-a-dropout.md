# A dropout across a new timescale began in 1970

**Found by** the tester of the clients.

**How it showed.** A guest's agent was down, and the daemon came back on `tai`. If the guest then booted or lost a file, `cotime events` listed a dropout of 57 years, in 10 cases of 10.

**Causes.** The host took any SYNCED report for one on its own timescale, and subtracted the two times. Only the same guest's later account would have corrected that.
And after a lost page, the agent moved its dates to the new timescale twice: once for the loss, and once because the new page had begun on the old timescale. The correction by UTC then took the step away once too often.

**Fix.** The agent moves its dates in one of the two places. The host does not compare two timescales if that would put the report before its own boot, which no region outlasts. Such a dropout is dated at the new daemon's first look, and the time before it has no proof.

**Tried.** At first the host compared no two timescales at all. A tester of that fix showed that most new timescales have the old one's times: dropouts that had been dated rightly were now 6 s late, and SYNCED time was called bad.

**Open.** A step that is shorter than the host's uptime still dates the dropout too early, if no agent corrects it. `cotime audit` keeps the earlier time good. Left to try: keep the old timescale's offset to UTC for the next daemon.

**Where else.** Every date in src/events/watch.cpp goes through that one function. `account_of` had the right rule.

**Tests.** `WatchTest.AReportOnAnotherTimescaleIsNotDatedByThisOne` and `StatisticsTest.AlsoIfTheNewPageBeganOnTheOldTimescale`. `WatchTest.NorByOneThatIsAheadByLessThanTheUptime` is expected to fail.
