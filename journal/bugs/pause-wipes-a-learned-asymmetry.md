# A short pause could wipe a learned asymmetry, and its acknowledged save

**Found by** the tester of the core.

**How it showed.** Eight guests had learned and saved an asymmetry of about 450 ns. After eight marked pauses, three or four of them used 0, stood 420 ns off, and had saved that 0 by themselves. The path had not changed.

**Cause.** A value under twice the jitter's deviation was dropped, since jitter could have faked it. That test ran at every block. After a marker the estimate is young, so its blocks look very noisy: a log showed the limit rising from 67 to 470 ns.
We had first suspected that a young estimate shortens the measured round trip. The log showed that it did not.

**Fix.** The limit that rests on noise applies only to a value that this very block has measured or trimmed. Noise says nothing against earlier blocks.

**Elsewhere.** The other uses of that limit only make a change harder to believe.

**Test.** `StoredValues.PausesKeepWhatWasLearned`.
