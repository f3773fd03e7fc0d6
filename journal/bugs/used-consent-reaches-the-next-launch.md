# A consent that was used is given again at the next launch

**Found by** the tester of the roll-out.

**How it showed.** `cotime new-epoch` exited 3 for a paused VM, which used the consent when it resumed. The same saved state was restored later, and an open handle fell by a day with no command given.

**Cause.** The command leaves a copy of the consent beside the region, for the next region of that name. Only a command that was still waiting deleted it. The restored agent had the boot and the epoch that the copy names, and no memory of having used it.

**Fix.** The region alone says whether the host's consent stands, and `settle_consent` deletes the copy once the agent has answered there. It is called when a region is removed, which needs no daemon, and by the command.
The daemon calls it too, for guests whose consent it has seen standing and for all at its start, so that a region which is deleted by hand later takes no answer along.
The command now writes the region before the copy. The other order would look like an answer for a moment.

A region that no agent has reported in gives no answer, since a new one or one that was cut short is empty too. Deleting the copy at every end of a VM would have been simpler, but a paused VM that is saved would lose a consent that was said to stand.

That left a gap: the daemon misses the answer, and the region is deleted by hand. Nothing then says whether the consent was used, and we first took that for a proof.
But the doubt can fall the other way. A copy now reaches a launch only if the last region was removed with the consent still unanswered in it, which renames the copy to `unused-consent-guest-NAME`. An agent that makes its own region takes it in any case, since no restore wipes its memory.
So a paused VM whose region is deleted or cut short needs its consent again. `Hook.AnAnsweredConsentEndsThoughItsRegionIsDeletedWithNoDaemon` checks it.

**Where else.** `--all` takes the same path. The guest's own file ends with its epoch. Consent in advance is written anew at each launch.

**Tests.** `Hook.OnlyAConsentThatHasHadNoAnswerReachesTheNextLaunch`, and `test_a_consent_that_is_used_after_its_command_has_ended_leaves_no_file` in tests/agent/test_epochs.py.

**Cost.** The daemon's main thread loads one more word of each region at each turn.
