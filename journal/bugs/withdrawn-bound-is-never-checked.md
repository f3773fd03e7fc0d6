# A bound that was withdrawn before any exchange is never checked

**Found by** the tester of the clients and connectors, as part of [another bug](slow-exchange-shields-wrong-stamps.md).

**How it showed.** The counter jumped by 100 ms with no marker while the agent was down, and the next agent had another envelope. Stamps from after the jump still converted as SYNCED, and nothing was logged.

**Cause.** That agent may not use the old evidence, so no exchange contradicts it.

**What was closed.** If its first round has an answer, its bound is compared with the page's, and the stretch is taken back.

**Open.** If that round has none, it publishes a model with no bound, and the next has nothing to be compared with. The writer would have to keep the last bounded entry for that. That has not been tried.
Taking the stretch back at every change of settings would be safe, but would page the operator for readings that were right.

**Test.** The last case of `Stamps.LoseTheirBoundIfAnAgentWithOtherSettingsFindsThemWrong`, in tests/clock/stamp_test.cpp, is expected to fail.
