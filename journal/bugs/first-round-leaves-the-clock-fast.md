# A death after the first round of a recovery left the clock 1% fast

**Found by** the tester of the core, on the programs of 0.4.0.

**How it showed.** The agent was killed one round into a recovery. After 30 s the clock was 313 ms ahead, and a marker set it back by 208 ms.

**Cause.** A clock that was ahead followed the interval's high edge at that edge's own frequency, which one round proves only to 1%.

**Fix.** It keeps to the frequency that was last measured. If there is only a guess, it stays short of the edge by what that could cost in 50 ms.
We first stayed short in every case. The clock then arrived some rounds later, and overshot on a path that is late in one direction in nine rounds of ten.

**Test.** `Holdover.AfterTheFirstRoundOfARecoveryKeepsToTheKnownFrequency`, in tests/sync/recovery_test.cpp.
