# An old stamp keeps its time but takes a later epoch

**Found by** the second tester of the clock's fixes, on the programs after 0.4.0.

**How it showed.** A stamp was taken on `tai`. The host changed to `raw`, and `cotime new-epoch` set the clock back. Converted at once, the stamp had its own epoch. Converted 3 s later, at 1,024 Hz, it had the new one, and lay 57 years ahead of a later reading in it. It was unbounded.
The promises are that an older stamp keeps its time, and that stamps and readings are in order alike.

**Cause.** A bounded stamp has no room for its epoch. Once its entry is gone, `reading_of_stamp` takes the time from the stamp and the epoch from the entry in force.

**Fix.** The page notes since which generation the clock has been in its epoch. An old stamp from that stretch keeps the epoch. Any other gets a private id that is made from its generation, so every handle converts it alike.
The same goes for a handle that cannot touch its files at all, which gave all stamps one id.

Comparing the stamp's time with the present would not do: the clock passes it in the end. The epoch would fit in the stamp's last word only in part, and 0.4.0 reads that word whole.

**Cost.** In an epoch that an agent of release 0.4.0 began, and while the page is cut short, every stamp whose entry is gone is in a private epoch. Such stamps have no bound anyway.

**Test.** `Order.AnOldStampIsNotAheadOfLaterReadingsInItsEpoch`.
