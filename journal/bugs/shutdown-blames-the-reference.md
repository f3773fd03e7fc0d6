# A plain shutdown was sometimes logged as `reference_broke`

**Found by** the tester of histories.

**How it showed.** 15 of 2,800 shutdowns on a busy host had that line.

**Cause.** The daemon voids a region before the guest leaves its list, and that counts as an alarm.

**Fix.** A look presumes nothing from a void region. The log, the record and the tool share that code.

**Tests.** `WatchTest.ARegionThatIsBeingLetGoBlamesNoReference`.
