# Going back to 0.4.0's agent passes for consent

**Found by** the second tester of the clock's fixes, on the programs after 0.4.0.

**How it showed.** A handle was opened, and the host then began a new timescale. Later the handle [stood 100 s ahead](consent-leaves-a-handle-standing.md), and the agent was replaced by 0.4.0's. The handle stepped back by 98 s, to SYNCED in the same epoch, with no consent.
With no new timescale it went on standing. The promise is that only consent lowers a handle's mark.

**Cause.** That agent states no consent, so `Consent::stated` takes any epoch but the one at the opening for one. This epoch had begun under the later agent, and the mark does not record it.

**Fix.** Each publication also notes its epoch and consent in words of the page that 0.4.0 never touches. Where a summary states no consent, a handle takes it from the note on that epoch. Only an epoch with no note counts as a consent.
There are two notes, like the summaries, so an agent that dies at any point leaves one for the entry in force.

The handle could have remembered the last epoch in which it saw a stated word. But a quick read would have to write that, and an idle handle would miss it.

**Tests.** `Order.AnAgentThatStatesNoConsentReleasesNoHandleByTakingOver`, and `Order.NorDoesItUndoAConsentThatAHandleSleptThrough` for the other direction.
