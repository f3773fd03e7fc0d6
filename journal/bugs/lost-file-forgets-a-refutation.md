# A refuted shared oscillator is trusted again after a file is lost while the agent is down

**Found by** the tester of the core, on the programs of 0.4.0.

**How it showed.** A change of rate refuted a guest's shared oscillator. The agent was stopped, the region deleted, and the agent started. It then counted on a shared oscillator again, with a margin of 29.9 s.
With the daemon dead and another change of 0.2 ppm, readings were SYNCED and up to 1,777 ns wrong. After a restart with no loss it stayed refuted, and the worst error was 295 ns.
docs/reference/holdover.md says that the refutation lasts until the guest reboots.

**Cause.** Failed assumptions are kept only in the page. `PageOwner::take` starts a new page with none, even when the old page is whole. By the code, widened envelopes and dropped floors are forgotten too.

**Fix.** A new page starts with the agent's area of the old one, at a handover too. For a page that is gone, the agent keeps the failures in `failed-assumptions`, in its state folder. It reads that only if this boot has had another page. If the file is damaged, or its disk does not answer in 0.5 s, the line counts as refuted.
If the page and the state folder are both lost with no agent running, no record is left.

**Test.** `test_a_refuted_shared_oscillator_stays_refuted_when_a_file_is_lost` in tests/clock/page/test_faults_together.py.

**With page, region and state folder all lost,** the tester of recorded histories got SYNCED readings that were 2.2 µs wrong. A missing note was taken for good news.
Now an agent that finds a trace of an earlier clock, of which neither the region nor `last-page` knows, counts the shared oscillator as refuted. It must ask before it writes `last-page` itself, which our first version got wrong. A running agent also writes a deleted note again.
That costs such a guest its long holdover until it reboots. If the ceiling is lost too, [nothing tells that from a boot](first-epoch-is-used-again.md). The same test has both cases.

**Just after the refutation,** CI once lost it with page and region. Two agents had lived for 0.3 s and 0.07 s since, and the next found no note on the disk. That note is written in the background, and an attempt that fails or must wait is made again only at the next tick, up to 0.9 s later.
So each publication now leaves the failures [in the ceiling's file](lost-page-parts-later-epochs.md) too. `test_a_refutation_outlasts_page_and_region_before_it_is_on_the_disk` forces that.

**Open.** With page, ceiling, region and state folder all lost while no agent runs, nothing of the guest's remembers the refutation, and its next agent trusts the oscillator until an exchange refutes it again.
`test_a_refuted_shared_oscillator_stays_refuted_when_every_file_is_lost` is expected to fail. `daemon.lock` may still list the lost region. To count that as a refutation would take the long holdover from every guest that is launched again after an outage, and was not tried.
