# Consent does not release a handle that stands ahead in the clock's own epoch

**Found by** the tester of the clock's fixes, on the programs after 0.4.0.

**How it showed.** The counter leapt 100 s ahead, and one handle read there. The counter was put right under a dated marker before the agent ran. The guest was SYNCED again at once, but that handle stood unbounded, still 95 s ahead when the run ended. A handle that had not read was SYNCED.
`cotime doctor` exited 0, and `cotime new-epoch` said that nothing was to be done. After an earlier loss of the page with no agent, it said that it had set such applications back, and had not.
The promises are that consent releases a handle's mark, and that `cotime new-epoch` ends the wait after a leap.

**Cause.** The agent never saw the leap, so it begins no epoch. `Writer::release_handles` reaches only marks from an earlier page: `CarefulRead::owes_order` holds for any mark in the present epoch.

**Fix.** `cotime new-epoch --force` in a guest ([at first, the plain command](needless-new-epoch-is-not-refused.md)) always gives a [consent](../consent.md), which releases any mark, in any epoch. It no longer claims that an application was set back, since it cannot know.

At first such a consent began no epoch, so that a healthy guest kept the id that it shares with its host's other guests. That was [a mistake](release-steps-back-within-an-epoch.md).

**Test.** `Order.ConsentReleasesAHandleFromALeapThatTheAgentNeverSaw`.
