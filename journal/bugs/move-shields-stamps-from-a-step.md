# A move shields stamps from a step that nothing had shown

**Found by** the fix of [its sibling](marker-shields-stamps-from-a-step.md). Release 0.7.0 has it too.

**How it shows.** A `tai` or PTP reference steps. The guest is saved or migrated before its daemon has raised an alarm, and before any round has gone unanswered.
The stamps from between the step and the move then convert as SYNCED for good, and are wrong by the step. Their readings were wrong too, as the [assumptions](../../docs/reference/promises.md) say.

**Limit.** Only stamps that no exchange had confirmed are affected. While the agent runs, that is about one round of them, since a round with no answer is enough to take them back at a move to another timescale.
If agent and daemon are both down, no round fails, and it is all the stamps of that outage.

**Cause.** Each launch has a fresh region, so an alarm in the old one never reaches the guest. The marker says that the counter may have jumped, so no later exchange can judge the old bounds.

**Why nothing is left to try.** The guest has the same memory and the same new region as after a plain move, whose stamps must keep their bounds. Any rule that takes back the one kind takes back the other.
experiments/lost_files/unwatched.patch took back right stamps in that way, for markers with no daemon. Only the old host knows better, and it has no channel to a guest that has left.

**Test.** `UnwatchedStamps.FromAfterAStepLoseTheirBoundThoughTheGuestMovesBeforeItsNextRound` is expected to fail. It asserts that confirmed stamps keep their bounds, and that one unanswered round takes the false ones back.
