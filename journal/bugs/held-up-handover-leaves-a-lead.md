# A handover that was held up put the clock ahead

**Found by** a live run of random faults on a heavily loaded machine, with seed 2319080412. Release 0.7.0 has it too.

**How it showed.** A region was replaced just as the daemon came back. The guest's clock then ran 15.7 ms ahead, where a marker may leave 67 µs. No bound was false, and order held. Three replays of that seed under less load did not show it.

**Cause.** The agent ends the old files, gives them their last names, and then looks at the new region. If that has a marker or an alarm, the clock starts no lower than its host's time. But it started there as of the counter's value when the old files ended, so it gained whatever time had passed since.
With 15 ms between the two, 0.7.0's function gives a lead of 14.8 ms. The run's record was not kept, so that this was its cause is an inference.

**Fix.** Such a clock starts as of the later look.

**Test.** `Handover.ThatIsHeldUpBeforeItLooksAtAMarkedRegionLeavesNoLead`.
