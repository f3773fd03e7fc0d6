# At a stated rate a saved asymmetry went unused, though `started_from` named it

**Found by** the tester of moves. It came with 0.8.0.

**How it showed.** With a disk that took 80 ms to open, or one that came back empty, 11 boots of 12 ran 200 ns off. `cotime calibration show` said that each had started from the record.

**Cause.** The first SYNCED model closed the door on stored values, and a stated rate brings that after 20 ms. The keeper named whatever it had offered.

**Fix.** At a stated rate, an asymmetry is taken for the first second of exchanges. The line that was fitted without it is drawn again, and the clock slews. `started_from` is 0 if a record's asymmetry came too late even so.

**Cost.** [An asymmetry that is out of date](stale-asymmetry-overshoots.md) is used more often too, as it was in 0.7.0.

**Test.** `StatedRate.ACalibrationThatComesSoonAfterSyncedIsUsedAndALaterOneIsSaidNotToBe`.
