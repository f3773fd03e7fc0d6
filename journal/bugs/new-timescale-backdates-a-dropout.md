# A dropout across a new timescale began in 1970

**Found by** the tester of the clients.

**How it showed.** A guest's agent was down, and the daemon came back on `tai`. If the guest then booted or lost a file, `cotime events` listed a dropout of 57 years, in 10 cases of 10.

**Causes.** The host took any SYNCED report for one on its own timescale, and subtracted the two times. Only the same guest's later account would have corrected that.
And after a lost page, the agent moved its dates to the new timescale twice: once for the loss, and once because the new page had begun on the old timescale. The correction by UTC then took the step away once too often.

**Fix.** The agent moves its dates in one of the two places. The daemon notes how each timescale lies against the host's uptime, and hands that to the next daemon in `last-timescales`. A report on an earlier timescale is dated by that one. The daemon reads the reference itself for this, since a guest can forge what its region says.

**Tried.** At first the host compared no two timescales at all. A tester of that fix showed that most new timescales have the old one's times: dropouts that had been dated rightly were now 6 s late, and SYNCED time was called bad.

Next it compared them unless that put the report before the host's boot. A step that was shorter than the uptime still dated the dropout too early. That rule is gone.
The offset is kept against the uptime and not against UTC, since a step of `tai` is a step of UTC too.

**If the note is missing,** as when the timescale changes at the very upgrade from 0.7.0, the dropout is dated at the new daemon's first look. The time before it has no proof, and is unknown.

**Where else.** Every date in src/storage/events/watch.cpp goes through that one function. `account_of` had the right rule.

**Tests.** `NewTimescaleTest.ADeadAgentsDropoutIsDatedByTheTimescaleThatItWasOn`, `WatchTest.NoDropoutIsBackdatedByAReferenceThatIsAheadByLessThanTheUptime` and `StatisticsTest.AlsoIfTheNewPageBeganOnTheOldTimescale`. tests/storage/events/test_new_timescale.py has the real programs.
