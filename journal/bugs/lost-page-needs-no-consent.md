# A page that is lost with no agent lets another timescale set a handle back without consent

**Found by** the tester of the clock's fixes, on the programs after 0.4.0.

**How it showed.** The daemon was restarted from the reference `tai` to `raw`, so the guest ran unbounded and waited for consent. Its agent was killed, its page deleted or cut short, and the agent started again.
One open handle fell by 57 years, and was SYNCED. It did not fall if nothing was lost, or the region, or `PATH.last`. The promises are that a handle never reads below itself, and that setting the clock back after such a loss needs consent as usual.

**Cause.** `started_elsewhere` in src/clock/publish/writer.cpp needs the old page, so the new one is simply set. `continues` in src/clock/page/reader.cpp then drops the handle's mark, since the new page is on another timescale.

**Fix.** Two parts, each enough for the open handle.

- [Only consent lowers a mark](../consent.md). So the handle stands even if every file is lost.
- `LostClock` takes the last entry from `PATH.last`, or else from the old page, and the new clock starts no lower. So the guest still waits for consent, and says so. The copy is renamed to `PATH.lost` until the new page has its name, or a second death would lose it.

The copy had nothing that tied it to a boot or a counter, so it gained both. One that 0.4.0 wrote [needs other proof](upgrade-after-a-lost-page-starts-afresh.md).

**Cost.** A first setting that is a few nanoseconds below the old clock now takes a round more. To boot a process guest afresh, `PATH.last` must go too.

**Tests.** `test_a_guest_that_waits_for_consent_is_not_set_back_by_the_loss_of_its_page`, from the tester of the core, who found it too. `Order.ALostPageIsNoConsentToAnotherTimescale`, `Order.NorIsOneThatIsLostWithItsCopy`, `Order.AClockGoesOnFromTheCopyOfALostPageThoughAnotherAgentDiesBeforeItIsSet`, and `Histories.*`.
