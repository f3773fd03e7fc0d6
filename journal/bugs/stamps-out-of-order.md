# Converted stamps can be out of order around a disruption

**Found by** a review of the manual's limits against the promise of order.

**How it shows.** The counter jumps back with no marker, or the agent stalls in a publication, and a later stamp converts to an earlier time than the one before it.

**Cause.** A stamp was a value of the counter, taken with no fence and no write. It passed neither the handle's mark nor the wait for an unsettled entry. One that was older than the page's history was converted by the newest model, which may have been slewed since.

**A wrong proof.** We first argued that a stamp after an unmarked jump back can equal an earlier one word for word, and that a stamp with a mark would be a reading. That shows only that the fix has a cost.

**Fix.** A stamp is a reading, with the entry that gave it. It converts to that time, however old it is. The layout is unchanged, so the libraries of both releases convert each other's stamps.

**Cost.** A stamp takes as long as a read, about 37 ns. At 50 kHz that is 0.2% of a core.

**Tests.** `Order.StampsAreInOrderAcrossAJumpThatNobodyMarks`, `Order.StampsAreInOrderAcrossAStallOfTheAgent` and `Order.OneThatTheHostsTimeRevealsLiftsAStamp`.
