# A change from or to 0.4.0's agent can lose a consent that stands

**Found by** the second tester of the fixes to consent, by trying each order of the two releases.

**Promise.** If `cotime new-epoch` exits 3, the consent takes effect when the daemon answers.

**How it showed.** With the daemon down, the command exited 3 in a guest. The guest went back to 0.4.0's agent, and still waited for consent after the daemon's return. It did so too if it was upgraded again before then.
An upgrade loses the host's consent if 0.4.0's agent did not yet know that it needed one, or if its page is lost.

**Cause.** 0.4.0's agent knows no consent but the host's word, and does not note when it has used that.

**Open.** Each way to keep the consent lets another set the clock back twice, which is worse. This release could leave a guest's consent in the host's word, but 0.4.0's agent [uses that again](spent-consent-is-used-again.md) in an outage; that was not built.
An upgrade did keep every word for the present timescale, and so [brought used ones back](upgrade-keeps-a-spent-consent.md).

**With the [ceiling](../ceiling.md),** the page has another layout, and the new agent reads only the time from an earlier one. So a consent that was given in the guest ends at the upgrade. One from the host lies in the region, and stands.

**Closed** for a guest that waits under 0.5.0's agent: the new one [reads the consent from that page](../consent.md#a-file-of-its-own). See `test_an_upgrade_keeps_a_consent_that_was_given_in_the_guest`.

**Closed** too for one that the old agent could not yet know that it needed. We had thought that it looks like a used one. But a clock that has just been set has a bound, if anybody vouches for it, and one that waits for the daemon after a marker has none.
So a consent also counts if that agent's last report is vouched for and has no bound. A guest that nobody vouches for never has a bound, so there it goes by the span of the evidence, which a marker sets to 0 and a step back leaves.
Evidence of one lone exchange has no span either. To pass for that, a used consent needs the daemon to die just after that exchange, and the upgrade to come before the old agent has cleared the word. See `test_an_upgrade_keeps_a_consent_whose_need_the_old_agent_could_not_yet_tell`.
