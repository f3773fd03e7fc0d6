# A bound that was withdrawn before any exchange is never checked

**Found by** the tester of the clients and connectors, as part of [another bug](slow-exchange-shields-wrong-stamps.md).

**How it showed.** The counter jumped by 100 ms with no marker while the agent was down, and the next agent had another envelope. Stamps from after the jump still converted as SYNCED, and nothing was logged.

**Cause.** That agent may not use the old evidence, so no exchange contradicts it.

**A first fix** compared the new agent's first bound with the page's. That missed a first round with no answer, after which there was nothing to compare with.
It also missed a first answer that was slow enough to fit the error, and a leap so long that the clock ran free, with no bound at all.

**Fix.** A bound that ends with neither a marker nor a confirming exchange stays in question. `Inquest`, in src/clock/page/bound_checker.h, holds its model and its stretch, and hears each change of terms.
A later bound that excludes it convicts it, as does an exchange that leaves the clock running free, or another timescale. An exchange whose bound is at most 500 ns wider acquits it.
The same rule serves for [a lost region](lost-region-calls-right-readings-wrong.md).

The question is kept in `PATH.last`, which grows from 576 to 1,280 bytes, with [a consent](two-lost-files-lose-a-consent.md). Readers and earlier releases look only at the first 576, and the agent lengthens a file of theirs.
A new agent hears the last change again, in case its predecessor died just after the flip.
A withdrawal that the page drops was offered again only while SYNCED. It now is in HOLDOVER too, or a bound there would pass to the new evidence unquestioned.

**Options that lost.**

- Taking the stretch back at every change of settings. That would page the operator for readings that were right.
- Finding the last bounded entry in the page's history. That is written over after 32 s of an outage.
- Keeping the question in the page. It was built so, but the agent's area has 128 bytes left, and two copies need 512.

**Test.** `Stamps.LoseTheirBoundIfAnAgentWithOtherSettingsFindsThemWrong` and `Questions.*`, in tests/clock/page/stamp_test.cpp.
`test_a_bound_that_is_withdrawn_in_an_outage_is_checked_after_it`, in tests/clock/page/test_questioned_bounds.py, has the real programs. tests/servo/sync/unseen_test.cpp has the dropped withdrawal.
