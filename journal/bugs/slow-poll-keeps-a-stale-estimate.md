# A chronyd that polls its card slowly keeps a stale estimate for over 10 s

**Found by** the tester of [the chain](../source-chain.md#what-the-first-form-missed).

**How it shows.** The readings of a network card stop reaching chronyd. At its default poll of 16 s, the estimate and GLOBAL stay for about 25 s after the last reading, by the rule's arithmetic. In 0.8.0 they stayed for as long as ptp4l followed.

**Cause.** chronyd tells only the age of its last sample, which it makes once in each poll. Between two polls a sound card looks like a dead one.

**What was tried.** Two polls alone, with no floor of 12 s, called sound cards dead at quick polls. Adding chronyd's dispersion was not tried: it grows by 1 µs a second, so no host at that poll would fit a limit of 1 µs.

**Test.** `CopiedCard.GivesNoEstimate10sAfterItsLastReadingWhateverThePoll` in tests/daemon/utc/first_steps_test.cpp, expected to fail. It holds the product to two polls.
