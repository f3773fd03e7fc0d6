# After the setting `clock` changed, time went back and the audit said good

**Found by** the tester of the operator's tools. 0.6.0 has it too.

**How it showed.** A guest that was 100 s ahead had its agent restarted with another `clock`. `cotime now` fell by 96.5 s in the same epoch, and a refuted oscillator was shared again.
Applications on the old path had no bound, while `cotime audit` said good and the doctor said healthy.

**Cause.** The name of a guest's boot includes the page's path, so that guests can share a state folder. All that the region held then passed for an earlier boot's.

**Fix.** The region's claim also names the boot without the path. If that fits, and the container is the same, the agent takes the last agent's name for this boot as its own too.
A move is then a loss of the clock's folder: a new epoch begins no lower, failed assumptions stay failed, and the audit says unknown while an application may be on the old page.
The tester of this fix found that a move back went on from the stale page, 98 s lower. Files that the clock has left are now ended, and count for nothing.
The name itself stays as it was, since the notes of 0.6.0 bear it.

**Elsewhere.** The same name guards the bequest, the note of the epoch, the note of failures and the `PATH.old-*` files. All accept the former name, which also mends a path that is only spelled in another way.
It includes a counter file's count of boots too. So a change of `counter` looked like a loss of the region and the state folder, and refuted a sound oscillator. A region that has a claim no longer counts as lost.

If the region is lost during the move, or its last agent was of 0.6.0, nothing ties the two paths together. That is as [a loss of every file](first-epoch-is-used-again.md).

**Tests.** `Identity.AClockThatMovesToAnotherPathGoesOnNoLowerInANewEpoch`, and the three after it.
