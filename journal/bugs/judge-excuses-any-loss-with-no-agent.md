# The simulator takes any disorder after a loss with no agent for a known bug

**Found by** the [independent check](../release-check.md). **Open.**

**How it shows.** If only the page is lost, the ceiling is left, and order must hold. The judge would still name a breach there [a known bug](handles-disagree-after-a-loss.md), which the tests of random faults accept. It also counts an agent as absent if it dies up to 3 s later.

**Left to try.** [A patch](../../experiments/narrow_judge/without-witness.patch) narrows the first. It has had too short a soak for tests that draw fresh seeds.

**Test.** `Epochs.KeepOrderAcrossALostPageIfTheCeilingIsLeft` is expected to fail.
