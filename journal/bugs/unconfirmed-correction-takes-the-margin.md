# A correction that no chronyd confirms takes the guests' margin for a minute

**A limit,** and the price of [covering the end of a slew](slew-is-served-and-saved.md).

**How it shows.** The reference is steered, and a time daemon that cannot be asked, such as phc2sys, starts after cotime's. Its first correction breaks `steering_limit_ppm`. For a minute, guests allow for the old rate too.
Their margin is then about 20 ms after a correction of 40 ppm, and from about 50 ppm they are in HOLDOVER for much of that minute. Every bound is true.

**Why it stays.** Until a slew ends, it gives the same samples as a correction. Serving the declared limit at once gave a false bound at the end of a slew, which is worse. Start the time daemon first, or keep the `raw` reference.

**Test.** `SteeredRate.AFirstCorrectionThatNobodyConfirmsIsDoubtedForAMinute` is expected to fail. It holds the doubt to a minute.
