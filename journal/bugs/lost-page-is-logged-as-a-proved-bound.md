# After a page is lost with no agent, the guest's log tells of changes that never happened

**Found by** the tester of the clock's ties and bounds, on the programs after 0.4.0. Release 0.4.0 itself does not show it.

**Promise.** Each line of the guest's event log is a change of status.

**How it showed.** A SYNCED guest's agent was killed, its page was deleted, and the agent was started again. In 6 runs of 6, the log then had `SYNCED -> UNSYNCED bound_proved` and `UNSYNCED -> SYNCED bound_proved`, before the true `lost_page`. No bound had been proved.

**Cause.** `StatusChanges` began from the status in the inherited report, and had only `bound_proved` for the change to UNSYNCED. It also took every dropout to follow a return to SYNCED. But this one is counted only when the clock is set again, and began before the loss.

**Fix.** An agent that finds the clock unset starts as UNSYNCED. The dropout of the loss follows with no return before it.

**Option that lost.** Staying at the inherited status until the clock is set. The log would say SYNCED through a whole outage of the daemon.

**Test.** `StatusChangesTest.APageThatWasLostWithNoAgentIsOneDropoutAndNoReturnBeforeIt`, in tests/storage/events/status_changes_test.cpp.
