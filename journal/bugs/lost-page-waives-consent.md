# A page that is lost with no agent sets the clock back without consent

**Found by** the second tester of the core, on the real programs.

**Promise.** After a lost file, no handle reads below its own last reading (docs/promises.md). A host that is over 1 s behind is followed only with consent, also after a loss with no agent (docs/clock-page.md).

**How it showed.** The daemon's reference went from `tai` to `raw`, and the guest waited for consent. Its agent was killed, its page deleted or cut short, and the agent started again.
One open handle then went back by 57 years, and was SYNCED, in 4 of 4 runs. With the page left alone it ran on in HOLDOVER.

**Cause.** `started_elsewhere` needs the earlier page. Without it the agent makes a first setting, though it knows that this boot has had a clock.
The handle's mark would hold, but `continues` in clock/reader.cpp drops it for any page on another timescale.

**Suggested fix.** Keep the mark unless the page's `last_setting` shows consent. `cotime new-epoch` in the guest already releases such handles.
The agent could also go on from `PATH.last`, which outlasts both a deletion and a cut, so that it waits for consent and says so.

**Test.** `test_a_guest_that_waits_for_consent_is_not_set_back_by_the_loss_of_its_page` in tests/clock/test_faults_together.py.

Open.
