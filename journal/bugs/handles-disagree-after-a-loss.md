# After a loss, one handle may read below what another read in the epoch before

**Found by** the audit, and the soak of random faults.

**How it shows.** The clock is ahead, and while no agent runs the region is lost, or the page and `PATH.last`. A new handle then reads below an old one's last reading, in another epoch. A handle that takes a private epoch after a cut may do the same.
Each handle [keeps its own order](handle-reads-below-itself.md), and so do all the handles of one epoch.

**Cause, and why it stays open.** Take two histories. In one, the counter leaps by a day under a marker with no date, and a handle reads there. In the other nothing happens. In both, the counter is then put where it was, and the page, `PATH.last` and the region are deleted with no agent running.
All that a new agent and a new handle can see is now the same, so they give the same time. In the second history they must be SYNCED within 3 s, so in the first they are a day below the old handle.
Only a record that readers write could tell the two apart. That would let any application move the others' clock, and it could be deleted too.

A cut is the same case for a handle that has not looked yet: the marker at which another stood is gone. It cannot wait for the agent, which may be dead. It says so by its private epoch.

**What was closed.** Each handle's own order, and the next shared epoch under a living agent.
Our first proof claimed every loss, but holds only once the files that tell the histories apart are gone. A new clock now [starts no lower than `PATH.last`](lost-page-needs-no-consent.md).
If the region is lost and the copy is not, take a leap under a dated marker, at which handles stood, and one under none, which they followed. The two look alike afterwards, and the first must be SYNCED within 3 s. So only the last entry's start is a floor.

One case is left that this does not cover. The page alone is deleted while the clock is ahead, and the new clock starts level and is slewed back. A handle on the old page runs on at full speed until it follows, since no agent can reach that page. It then stands until it is passed.

**The same, as far as can be told, in a record of the programs under dense faults.** After an alarm and markers in an outage, the page was deleted. The agent was stopped 27 ms later and then killed, and `PATH.last` was deleted too.
In the next epoch one handle read 614 ms below another's last reading, once in 829 faults. A tester of the core then ran those losses by themselves, under a clock that stood 0.6 s ahead.
With the agent stopped before it had replaced the page, a new handle read 0.8 s lower, in 2 runs of 2. None did if the agent had a second to replace it, or if `PATH.last` was kept.

**Test.** `Order.ANewHandleIsNotBelowAnOldOneThoughTheRegionIsLostToo`, expected to fail. Both checkers report this bug by name, for the one epoch that such a loss began.

**Narrowed by the [ceiling](../ceiling.md).** A new clock starts no lower than the old ceiling or the old page, whichever is left: see [lost-files.md](../lost-files.md).
With both lost, as when their folder is deleted, it starts from [the bequest in the region](../bequest.md). So what is left is just what the proof covers: no file that remains has seen the time that was read.

**Widened by it for a while,** as the second reader of its tests found. A handle on lost files stands, where 0.5.0's ran on. If it looked for the new page before that had its name, it waited up to 20 ms to look again.
Another handle could follow meanwhile, and read higher. So one deleted page under a running agent was enough, and both handles could be members.

Nobody can read on a page before it has its name. So each read on lost files now calls `stat`, and the pause holds only for a file that the handle has failed to open. Those reads have no bound, so no SYNCED one pays.
A flag in the old page lost on paper: set after the naming it leaves a gap, and a page that is cut short has no room for it.
`Order.AHandleThatLookedForTheNewPageTooSoonIsNotBelowOneThatHasFollowed` checks it, and `Stress.ReadersFollow...` again holds private readings to all the others.
A handle that cannot open the new files still falls behind, in its private epoch.

**It could also be ahead.** The audit once saw a thread open a new handle and read 65,535 ns below its old one, after a marked pause in which the page's folder was deleted. That is from a quantum's top to its foot.
A handle on lost files stood at the top of each stair, which it could write in no ceiling, while the new clock was adrift at the foot. It now stands a quantum lower, as the agent keeps the ceilings that it has ended.
`Order.NorHasItClimbedAboveTheNewClockMeanwhile` failed by the same 65,535 ns without that. The audit's record was not kept, so that this was its cause is an inference.

**The simulator's excuse has a size.** It used to give this bug's name to a fall of any size after such a loss. The lower handle has at worst stood since the round before SYNCED ended, and the higher has at worst followed every leap of the counter. A greater fall is now a plain breach.
`Epochs.ALossExcusesAFallOnlyByTheTimeOutsideSyncedAndTheCountersLeaps` checks that.
