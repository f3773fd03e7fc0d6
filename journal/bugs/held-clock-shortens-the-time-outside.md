# The time outside SYNCED left out a held clock's wait

**Found by** the tester of histories.

**How it showed.** A dropout of 8.4 s added 0.3 s. It took a marker with agent and daemon down.

**Cause.** After a disruption the lesser of the counter's time and the clock's was booked, and the rest dropped.

**Fix.** The rest waits for an exchange, which shows how much really passed. SYNCED time since the last exchange now uses up that room too, or a marked jump ahead would be booked against it.

**Tests.** `StatisticsTest.BooksTheTimeForWhichAMarkerHeldTheClockWithNoDaemon`.
