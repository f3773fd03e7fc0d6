# A restart after the notes were lost took TAI from old stamps

**Found by** the tester of the standby, who followed the doctor's advice for lost notes.

**How it showed.** In five restarts of six, all stamps of the open segment lost their bound on UTC and TAI for good. On a steady host a segment can be hours long. With no standby, none did.

**Cause.** A daemon with new notes cannot dismiss the standby, which finds out only at its next poll. For up to 50 ms both wrote the pages, each from its own model. The page took the standby's long segment, after the daemon's fresh one, for a reference that had been set back. That copy claimed nothing of the past, and hid the good one in the history.

**Fix.** The standby leaves a page that another writer has taken past its segment, or has begun to. It looks inside the restartable sequence, so a stop between the look and the stores makes it look again. It also leaves a region on another timescale.
A quicker dismissal would only have shortened the overlap, and does nothing beside a daemon of 0.7.0.

**What is left.** Two writers that are inside one page at the same instant, with no stop, are not ordered. That window is under a microsecond in each tick of the overlap.

**Cost.** A standby that serves reads each page before it writes it.

**Test.** `OfAStandbyWithOtherNotesTakeTaiFromNoEarlierStamp` and `OfADaemonWithNewNotesTakeTaiFromNoEarlierStamp` in tests/daemon/standby stop either writer at each place. The old rule is a planted defect there.
