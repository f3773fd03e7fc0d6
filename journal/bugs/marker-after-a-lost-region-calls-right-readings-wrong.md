# A marked jump after a lost region calls right readings wrong

**Found by** the fixer of [lost pages](lost-page-hides-a-wrong-stretch.md), as a lead. The tester of that fix showed it on the programs.

**Promise.** `found_wrong` is a stretch of readings that were outside their bound.

**How it showed.** In an outage, a guest's region is cut short under a running agent. The guest is then marked, and its counter jumps by 1 ms. When the daemon returns, `found_wrong` is logged, which is a critical alert. Every reading was right.
Nothing is logged without the cut, or without the jump, or if the region is deleted in that outage instead.
A tester of the core found that a deletion does the same under a running daemon, which voids the old region. With the marker just after the handover, `found_wrong` was logged in 3 runs of 3. A second later, it was not.

**Cause.** The loss [puts the last bound in question](lost-region-calls-right-readings-wrong.md), and takes back its stamps. `Inquest::hear` kept such a question open past a marker. The next bound then excluded the old one by the marked jump.

**Fix.** A marker closes every question, as it already did one that other settings had raised, or that a page had inherited. Two flags of `Inquest` went with the exception.
A marker that is already in the new region at the handover closes it too, unless the old page still had a bound. Its readers could not see that marker.

**Cost.** A jump under the marker cannot be told from an unmarked one before the loss. So an unmarked jump, a lost region and a marker, with no exchange between them, [log nothing](lost-page-hides-a-wrong-stretch.md).
Nor do that jump and that marker with no loss. The stamps of the stretch still lose their bound at the loss.

**Tests.** `test_a_marked_jump_is_not_found_wrong_after_the_region_is_lost`, in tests/clock/page/test_questioned_bounds.py, and `Questions.OfALostRegionEndAtAMarker*`.
