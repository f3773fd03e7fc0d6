# After a slight breach of the steering limit, a far deadline is wrong for over 20 ms

**Found by** the tester of the time sources.

**How it shows.** With a limit of 1 ppm and a change of 2, a deadline 0.7 s ahead was 1,468 ns off 65 ms later, with a bound of 981.

**Cause.** The daemon sees a breach only once it has moved the clock by more than the error of two looks, some tens of nanoseconds.

**Why it is open.** Until then the looks also fit a clock that has kept its limit, and the time grows without end as the excess shrinks. Bounds could allow for a wider limit than is checked, so that any breach that matters shows within 20 ms. That takes about 4 ppm more, and would cut a SYNCED deadline's reach from 0.7 s to under 0.2.

**Test.** `SlightBreach.LeavesNoWrongDeadlineAfter20ms` in tests/utc/calendar_test.cpp, expected to fail.
