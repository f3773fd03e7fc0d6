# A handle that had found its region gone stood still, and was then SYNCED on it again

**Found by** the last check of 0.6.0. The tester of recorded histories traced both.

**How it showed.** A guest's folder and region were deleted with no daemon. With no agent either, a handle's time stood for 5.5 s of 6. If the agent had only been paused, the handle came back from its private epoch, and was SYNCED in the old one for up to 0.81 s.

**Cause.** A handle in doubt stood until the next publication, which it took as proof that markers reach it. A resumed timing thread published before the main thread had looked at the files.

**Fix.** After a quarter of a second's silence, the timing thread looks for the region before it publishes a bound. The publication has a deadline, so a pause within it does not slip through.
A handle in doubt now runs on with no bound, as under a void region. Standing guarded against a leap whose marker it cannot see, but `cotime mark` now reaches such a region or fails.

Reading that code showed a third fault. Only a SYNCED handle looked for its region, so one in HOLDOVER kept a bound on lost files for good. Any handle with a bound now looks, and while in doubt it converts no young stamp with a bound.

**Cost.** A `stat` in each round of an agent that runs at 4 Hz or less. A program that [hides its own region](bound-folder-passes-for-a-loss.md) loses a HOLDOVER bound too in a double outage, but its time no longer stands.

**Tests.** `Order.ThatIsADisruptionThatEndsIfTheAgentWasOnlyHeldUp`, which had asked for the return on a deleted region, and the two after it.
