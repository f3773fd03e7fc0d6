# A cycle on TAI forgot its last tick when its translation was interrupted

**Found by** the tester of long runs.

**How it showed.** After a restore while the daemon restarted, `missed` was 0 where up to 748 ticks had gone to nobody. After the host's sleep hook, a deadline could come twice in one epoch.

**Cause.** Any break in the translation began a new run, and a new run had no last tick.

**Fix.** The cycle keeps its last tick across every break and epoch, and forgets it only if the timescale has gone back by more than a period. The choice is now a pure function, in src/library/api/place.h.

**Cost.** When the host's clock steps forward, or a leap second is deleted, the ticks that it jumps over count as missed.

**Test.** `CycleOnScale.CountsTheTicksOfATimeWithNoTranslation`, and the tests of `Place`, one of which draws faults.
