# A move shields stamps from a step that nothing had shown

**Found by** the fix of [its sibling](marker-shields-stamps-from-a-step.md). Release 0.7.0 has it too. **Fixed,** at a price that we had first refused.

**How it shows.** A `tai` or PTP reference steps. The guest is saved or migrated before its daemon has raised an alarm, and before any round has gone unanswered.
The stamps from between the step and the move then convert as SYNCED for good, and are wrong by the step. Their readings were wrong too, as the [assumptions](../../docs/reference/promises.md) say.

**Limit.** Only stamps that no exchange had confirmed are affected. While the agent runs, that is about one round of them, since a round with no answer is enough to take them back at a move to another timescale.
If agent and daemon are both down, no round fails, and it is all the stamps of that outage.

**Cause.** Each launch has a fresh region, so an alarm in the old one never reaches the guest. The marker says that the counter may have jumped, so no later exchange can judge the old bounds.

**Why no fix is free.** The guest has the same memory and the same new region as after a plain move, whose stamps must keep their bounds. Any rule that takes back the one kind takes back the other.
experiments/lost_files/unwatched.patch took back right stamps in that way, for markers with no daemon. Only the old host knows better, and it has no channel to a guest that has left.

**Fix.** A lost bound is better than a false one. So every move away from a reference that can be set takes back the stamps that no exchange had confirmed.

**Cost.** After a plain move from such a host, the right stamps of about one round have no bound. The default reference cannot be set, and is not affected.

**Test.** `UnwatchedStamps.FromAfterAStepLoseTheirBoundThoughTheGuestMovesBeforeItsNextRound`.
