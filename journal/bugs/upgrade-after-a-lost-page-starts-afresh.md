# A page that is lost just before the upgrade from 0.4.0 lets the clock start afresh

**Found by** the fixer of [lost pages](lost-page-hides-a-wrong-stretch.md), as a lead. The tester of that fix showed it on the programs.

**Promise.** If `PATH.last` is left, a new clock starts no lower than the last entry there, and setting it back takes consent.

**How it showed.** A guest under 0.4.0's agent is 1,000 s ahead, and waits for consent. The agent is killed, and the page is deleted. This release's agent then starts, and is SYNCED in a new epoch with no consent.
It waits as it should if this release's agent had run on that page before.

**Cause.** 0.4.0's agent names neither the boot nor the counter's scale in `PATH.last`. So [that file is not used](lost-page-needs-no-consent.md), as if it had been lost with the page.

**Fix.** Such a file counts if the region is claimed for its page in this boot. With the region lost, it counts if `last-page` names this boot, since a boot's first page replaces the file. 0.4.0 writes both records.
The file becomes `PATH.lost` and is given the boot, because the draft's claim erases the proof and its agent may die too.
The new clock is held to the time at which the last entry began, which takes no scale. A file that nothing ties to this boot is deleted.

At first, a state disk that did not answer within a second counted as no tie. The tester of this fix lost page and region beside a disk that hung, and a clock that was 1,000 s ahead was set back unasked.
The agent also waited for `last-page` twice, and SYNCED took 2.7 s. Silence now counts as a tie, and SYNCED takes 1.7 s. At worst, a file from an earlier boot then makes a guest wait for a consent that it did not need.

**Option that lost.** Running the entry on by a scale that is measured afresh. That may differ by 1 kHz, which is 10 s after a year of uptime, so a sound guest could be left waiting for consent.

**Cost.** The time since that entry is not added. So a clock that was ahead starts lower than its readers by the time that no agent ran, [as when the region is lost](handles-disagree-after-a-loss.md). Open handles stand at their marks.

**It came back, for the upgrade from 0.5.0.** The [ceiling](../ceiling.md) replaced `PATH.last`, so an old page that was lost left nothing that the new agent read. The tests went with that file, until a second reader missed them.

**Second fix.** With no old page, the agent takes the same three words from 0.5.0's `PATH.last`, or else from its `PATH.lost`. Those files name their boot, so neither the region nor the state folder is asked.
It deletes both as soon as the new ceiling has its name. Left in place, they would hold up the next lost page too, after a consent had set the clock back.
0.4.0's file names no boot and is not read, as 0.5.0 did not read it.

**Tests.** `test_an_upgrade_after_a_lost_page_sets_no_clock_back` and the two after it, in tests/packaging/test_mixed_consent.py.
