# The simulator took any disorder after a loss with no agent for a known bug

**Found by** the [independent check](../reviews/release-check.md).

**How it showed.** If only the page is lost, the ceiling is left, and order must hold. The judge would still have named a breach there [a known bug](handles-disagree-after-a-loss.md), which the tests of random faults accept.
It counted an agent as absent if it died up to 3 s after the loss. And it dropped a fall below an observer's reading with no word.

**Cause.** The excuse was older than the ceiling, and nobody narrowed it when the product got stronger.

**Fix.** It now needs a cut, or the loss of the ceiling with the region or after a jump. An agent that has run for a second since the loss has lived through it, as in the independent check. A fall below an observer is reported like one below a member.

**The same mistake elsewhere.** The independent check let a hung disk on each side excuse a lost save at any later time. One of the harms must now last until the look, as in the simulator.

**Tests.** In tests/sim/judge, `Epochs.KeepOrderAcrossALossUnlessNoAgentAndNoFileLivedThroughIt`, `AnAgentThatRanForASecondAfterALossHasLivedThroughIt` and `AFallBelowAnObserverAfterALossWithNoAgentIsReportedToo`. Also `test_disks_that_answer_again_excuse_no_lost_save`. Each plants a breach that used to pass.
