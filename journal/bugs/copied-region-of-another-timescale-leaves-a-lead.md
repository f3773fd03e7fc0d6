# An old copy of the region, from another timescale, turns its age into a lead

**Found by** the audit, on drawn seed 19098048.

**How it showed.** With the daemon down and the agent running, a copy of the region from the timescale before was written over the region. `cotime mark` then put the clock 6 s ahead, which was the copy's age. SYNCED took twice that. The readings had no bound meanwhile.

**Cause.** By the code: `retie` in src/clock/page/terms.cpp takes the copy for a new host, and ties the clock to its stale time. The marker is dated on the copy's timescale, so all the time since the copy counts as time for which readers may have run on.

**Fix.** A copy gives itself away: the agent once wrote its timescale into `followed_timescale`. A host that has just begun a timescale still has the old one there, and a new region has none.
The time in such a region ties the clock only when it has advanced. The next marker counts as undated, so the counter keeps order. Its date then ties the clock.

Waiting so on every new timescale was not tried, since it would lose order at a marker on a new host whose daemon is down.
The first form also waited if the region's last marker was later than its time. The tie could then be earlier than a date that was accounted for, and drawn history 21 went back by 4 s.

**Open.** Such a copy, like one that an agent of 0.4.0 used, is therefore still taken for a new host. It looks just like one whose daemon is down.

**Test.** `Alarms.AnOldRegionOfAnotherTimescaleLeavesNoLeadAtTheNextMarker`, in tests/clock/page/alarms_test.cpp. It now puts back a real copy, where it had begun a new timescale with an old time.
`CopiedRegion.LeavesNoLeadAtTheNextMarker`, in tests/clock/page/copied_region_test.cpp, is expected to fail for the two copies that are left.

**Closed by the ceiling.** A marker now holds the clock at the [ceiling](../ceiling.md), or a quantum above its date. No tie is kept, so nothing can age into a lead. What is said above describes the page before it, and the tests that remain no longer have a mark.
