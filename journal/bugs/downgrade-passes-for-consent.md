# Going back to 0.4.0's agent passes for consent

**Found by** the second tester of the clock's fixes, on the programs after 0.4.0.

**How it showed.** A handle was opened, and the host then began a new timescale. Later the handle [stood 100 s ahead](consent-leaves-a-handle-standing.md), and the agent was replaced by 0.4.0's. The handle stepped back by 98 s, to SYNCED in the same epoch, with no consent.
With no new timescale it went on standing. The promise is that only consent lowers a handle's mark.

**Cause.** That agent states no consent, so `Consent::stated` takes any epoch but the one at the opening for one. This epoch had begun under the later agent, and the mark does not record it.

**Suggested fix.** Compare with the last epoch in which the handle saw a stated word.

**Test.** `Order.AnAgentThatStatesNoConsentReleasesNoHandleByTakingOver`. Open.
