# An old copy of the region, from another timescale, turns its age into a lead

**Found by** the audit, on drawn seed 19098048.

**How it showed.** With the daemon down and the agent running, a copy of the region from the timescale before was written over the region. `cotime mark` then put the clock 6 s ahead, which was the copy's age. SYNCED took twice that. The readings had no bound meanwhile.

**Cause.** By the code: `retie` in src/clock/terms.cpp takes the copy for a new host, and ties the clock to its stale time. The marker is dated on the copy's timescale, so all the time since the copy counts as time for which readers may have run on.

**Open.** No fix has been tried. A tie on a new timescale could wait until its time has been seen to advance. Until then a marker would count as undated.

**Test.** `Alarms.AnOldRegionOfAnotherTimescaleLeavesNoLeadAtTheNextMarker`, in tests/clock/alarms_test.cpp, is expected to fail.
