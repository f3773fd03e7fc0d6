# A restored backup gave an all-clear for the time that it lacked

**Found by** the tester of stored data.

**How it showed.** After the backup a guest dropped out and left. The manual's restore then made both commands clear that time.

**Cause.** The other guests' records mend themselves from their reports, so no gap showed.

**Fix.** The [roll](../no-news.md#the-roll) is restored too, and mends itself only back to the last coming or going. The daemon also notices a log that has changed under it, and adds the line for a guest that has gone.
Without that line the host would stay unknown for good.

**Tests.** `visit_and_restore`, in tests/storage/events/test_all_clear.py, and `WatchTest.ALogThatLacksItsGuestsLeavingGetsOneLine`.
