# A wait was ON_TIME by a reading from before a slow look for lost files

**Found by** the tester of the fixes to the library. It came with the [look in `/proc`](synced-on-lost-files.md), so no release has it.

**How it showed.** A program had its region hidden and 20,000 mappings, and waited with a tolerance of 0.1 ms. Agent and daemon were killed. In 3 s, five waits were ON_TIME and returned over 1 ms late, the worst by 18 ms.
With both running, or with the library from before that look, the worst was 0.1 ms.

**Cause.** A SYNCED read took its time, then looked whether its region still had a name, and returned the time from before. With one `stat` that was a few microseconds old. Reading the list of mappings takes far longer.

**Fix.** After a look that finds the name, the read starts again. The span to the next look counts from the end of this one, so the second try makes none, however slow the first was.

Dropping the bound of that reading, as one that follows does, would have ended SYNCED four times a second in every such outage.

**Cost.** A second careful read, four times a second in an outage of both programs. A wait that the look holds up is LATE.

**Test.** `Alone.ASyncedReadThatLooksForLostFilesGivesTheTimeAfterItsLook`.
