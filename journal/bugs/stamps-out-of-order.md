# Converted stamps can be out of order around a disruption

**Found by** a review of the manual's limits against the promise of order.

**How it shows.** The counter jumps back with no marker, or the agent stalls in a publication, and a later stamp converts to an earlier time than the one before it.

**Cause, and why it stays open.** A stamp is a value of the counter, taken with no fence and no write. It may be converted in any order, by any handle, and must give the same time each way. After an unmarked jump back, a stamp can equal an earlier one word for word, and so must convert to that one's time.
A stamp that kept a mark would be a reading. Where order matters, use `cotime_now`.

**What was closed.** A stamp that the host's time shows to be behind is lifted to just below that time. An unbounded stamp holds the handle's own reading, which is in order.

**Tests.** `Order.StampsAreInOrderAcrossAJumpThatNobodyMarks`, expected to fail, and `Order.OneThatTheHostsTimeRevealsLiftsAStamp`.
