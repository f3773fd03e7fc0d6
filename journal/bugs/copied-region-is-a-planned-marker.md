# A region that was replaced by a copy was logged as a planned marker

**Found by** the tester of the core. 0.6.0 has it too.

**How it showed.** A guest had once been marked. While its agent was down, a copy took the region's place. The only line was a planned `marker`, so nobody was paged.

**Cause.** The next agent cannot see the lost region, and compared the copy's marker with nothing.

**Fix.** A marker that the lost page had already accounted for is no new one.

**Test.** `Identity.AnOldMarkerInACopyOfTheRegionIsNoNewOne`.
