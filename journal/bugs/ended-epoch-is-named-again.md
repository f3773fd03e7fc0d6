# After a move, a counter that went back brought the ended epoch back

**Found by** the tester of moves, about five times in 800 random ones. 0.7.0 has it too.

**How it showed.** A guest took a new host's epoch, and was paused again before its next round. Its counter came back lower. Readings then had the new host's time, no bound, and the old epoch. So two readings of one epoch lay 700 s apart.

**Cause.** A step ahead is published as a bend, whose first leg has the old epoch. A reader chose the leg by the counter, but a held clock takes its time from the ceiling.

**Fix.** A reading that stands at or beyond such a step names the second leg's epoch. A marker's date now counts on the timescale of either leg, since an observer may have read the new one.

**Test.** `Order.ACounterThatGoesBackJustAfterAMoveDoesNotBringTheOldEpochBack`.
