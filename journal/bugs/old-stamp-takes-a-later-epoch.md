# An old stamp keeps its time but takes a later epoch

**Found by** the second tester of the clock's fixes, on the programs after 0.4.0.

**How it showed.** A stamp was taken on `tai`. The host changed to `raw`, and `cotime new-epoch` set the clock back. Converted at once, the stamp had its own epoch. Converted 3 s later, at 1,024 Hz, it had the new one, and lay 57 years ahead of a later reading in it. It was unbounded.
The promises are that an older stamp keeps its time, and that stamps and readings are in order alike.

**Cause.** A bounded stamp has no room for its epoch. Once its entry is gone, `reading_of_stamp` takes the time from the stamp and the epoch from the entry in force.

**Suggested fix.** Give such a reading a private epoch, unless the present epoch is known to have begun before the stamp's generation.

**Test.** `Order.AnOldStampIsNotAheadOfLaterReadingsInItsEpoch`. Open.
