# An upgrade brings back a consent that 0.4.0's agent used just before it died

**Found by** the fixer of [the same bug in an outage](upgrade-keeps-a-spent-consent.md), who left it as a limit. The fixer of [two lost files](two-lost-files-lose-a-consent.md) showed it on the programs.

**Promise.** One consent sets the clock back once.

**How it showed.** 0.4.0's command and agent set a guest's clock back, and the agent was killed as soon as the command had ended. The counter leapt. This release's agent started, and set the clock back again.

**Cause.** That agent clears the host's word only at its next look. Its successor took a recent exchange in the last report for proof that a word was unused. With the page lost, it did not notice the change of release at all.

**Fix.** The word is kept only if the last report says that the guest waits for consent, and the page is still in that report's epoch. The report also shows which release wrote it, so no page is needed for that.

**Cost.** The upgrade [ends a consent](change-of-release-loses-a-consent.md) that 0.4.0's agent did not yet know that it needed, or whose page is lost. So does a second restart before this release's agent has made one round.

**What is left.** If the counter leaps again before 0.4.0's agent has cleared a used word, and an exchange shows it that, the guest waits again with the word in place. That agent [then uses it again](spent-consent-is-used-again.md), and a successor cannot tell it from a new one either.

**Tests.** `test_an_upgrade_ends_a_consent_that_the_old_agent_used_just_before_it_died`, in tests/packaging/test_mixed_consent.py, and `KeptConsents.AnEarlierReleasesIsKeptOnlyWhileItsGuestStillWaits`.
