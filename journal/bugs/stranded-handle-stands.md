# A handle that has yet to follow to a new page stands, if that page is lost too in an outage

**Found by** the soak of the audit, on drawn seed 173415978. The check was then loosened to let it pass, and the reviewer of the checks had that taken back.

**How it showed.** A page was cut while the agent hung. The agent ran for 0.1 s, and hung again. The guest was marked, its region was cut, the daemon and the agent were killed, and the new page was deleted.
Two handles gave one time for 4.7 s, with no bound, until the daemon was back, although a new agent ran. The manual says that open handles read on meanwhile. Order held.

**Cause.** The agent stops the clock of a page that it ends, and raises it by hand. The next agent knows nothing of that page, and shows none of its own until it has a time. So a handle that had yet to follow had nowhere to go, and nobody raised its clock.
It takes no race: a handle that reads nothing between the two losses shows it every time. The audit's readers never rest, which is why its replay did not.

**Fix.** A handle that stands on a lost page runs on in its private epoch, for as long as it finds `PATH.next`. It waits 50 ms first, so that a living agent's handover changes nothing. At each marker that it sees, it starts afresh from its mark.

| option | outcome |
|---|---|
| Run on whenever the page has not been raised for half a second | Not built. A handle that can never follow would run on for good, through leaps whose markers it cannot see |
| Let the next agent raise the page | Not possible. It has no name any more |

**Cost.** One more `stat` in each failed try to follow. A leap that is marked only in a newer region puts such a handle ahead, [as it does the others](handles-disagree-after-a-loss.md).

**Tests.** `AnyLoss.AfterAnotherLeavesNoHandleStandingForWantOfADaemon`, `Loss.AHandleThatRunsOnAloneTakesNoMarkedLeap`, and `test_a_handle_that_slept_through_a_page_runs_on_while_the_next_has_no_time` on the real programs. The audit excuses the case no longer.

**Open again since the [ceiling](../ceiling.md),** which removed that fix. A handle whose files have ended, and that cannot open the new ones, rises only as an agent raises its old ceiling. It is then below the others, with no bound and in a private epoch. Soaks with lost files still show that.
Its markers may be going to a region that it cannot see, so if it ran on, a marked leap would leave it ahead for as long. One that has only [found its region's name gone](resumed-agent-publishes-on-lost-files.md) does run on.
`Order.NorIsItBelowTheOthersWhileItCannotFollow` is expected to fail.

**Running on to the end of the margin** was built for [a handle that waits for its region](plain-user-needs-a-running-agent.md), but not for this one. The new clock starts from the old ceiling, so a member that ran on would be above it, and a new handle would read lower. A page that is cut short also leaves no model to run on.
In the cases that three soaks with lost files listed, such a handle was up to 2.1 ms below the others. One observer was 365 ms below, since it first read after the agent had died.

**Running on only after the handover** was then built too, as experiments/lost_files/run-on.patch. From 5 ms after the last publication, the handle follows its old model to the end of the margin.
The expected failure passed. But a leap of 10 s that was marked in the new region put the handle 0.9 s ahead, its whole margin, and it was not SYNCED once it had followed. Drawn histories gave a lead of 10.5 s, and five tests of order and of leaps failed.

**No handle can do both.** In one history the region is replaced, the agent stops, and 10 s pass. In another the counter leaps by 10 s, under a marker in the new region. A handle that can open neither new file sees the same in both.
If it keeps up in the first, it is 10 s ahead in the second, and may never read lower. That breaks two promises: a marker's 67 µs, and SYNCED within 3 s. Standing in an epoch of its own breaks none.
`Order.NorDoesItTakeALeapWhoseMarkerItCannotSee` plays the second history.
