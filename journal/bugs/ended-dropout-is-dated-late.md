# The host dated an ended dropout late by a later pause

**Found by** the tester of stored data.

**How it showed.** A dropout of 12 s was logged 10 s late, and `events` said "No dropouts." for 8 s within it.

**Cause.** All times of an unbounded clock were counted back from its report, taken as new.

**Fix.** That is done only if the clock is on another timescale. There a date can still be late, but `events` then exits 3, since it goes by the record.

**Tests.** `WatchTest.AnOldReportOfAnUnboundedClockDatesItsDropoutsRightly`.
