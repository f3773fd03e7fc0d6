# A marked jump is logged as `found_wrong` if its marker is lost with the region

**Found by** the tester of the clients, in a soak with lost files. 0.6.0 has it too.

**How it shows.** A guest is paused and marked, its region is cut short, and it resumes with its counter frozen or moved. No reading is outside its bound, but the host logs `found_wrong` for 9 to 333 ms.
That happened in 6 cases of 6. With no cut, a deletion in its place, or no jump, it happened in none of 18.
It also happens if the region is deleted while the agent is down, since the next agent cannot see a marker there.

**Cause.** The cut erases the marker, so the agent finds a jump that nobody has announced.

**The agent cannot tell.** In another history nobody marks the guest. Its counter jumps, an application reads SYNCED and wrong, and the region is cut before the agent looks.
Page, region and counter are then the same as in the first. So is the ceiling after a freeze, since a right reading before the pause leaves the same word. That stretch must be found wrong, so this one is.

| option | why not |
|---|---|
| Convict of nothing after a cut | Built: `Inquest::decide` closed the question at any lost region. The first history passed, and the wrong readings of the second went unreported |
| Call both unknown | Wrong readings would then raise no alert. A needless alert after two faults is the lesser harm |
| Keep a copy of the marker outside the region | A VM sees nothing else of its host. And readers do not see the copy, so it would not show that they had lost their bound in time |

**A note on the host was tried.** The host could note each marker outside the region, and raise it again in the next one. experiments/lost_marker plays that against the real publisher. The results are the same whether or not the agent sees the cut first.

| is it found wrong? | a marked jump | an unmarked one | an unmarked one, after an old marker | a jump that is marked too late |
|---|---|---|---|---|
| it should be | no | yes | yes | yes |
| with no note | yes | yes | yes | yes |
| a new marker in the next region | no | yes | no | no |
| the noted marker in the next region | no | yes | yes | no |

The first and the last history leave the same note, so no use of a note can acquit the one and convict the other. The last row would swap a needless alert for a missed one, though one that is missed with no loss too.
The host's side was not built. It needs a further file for each guest, which root, the daemon and an agent would all have to write and trust.

**Test.** `CutRegion.GetsAJumpFoundWrongOnlyIfNobodyHadMarkedIt` plays both histories. Its check of the first is expected to fail.
