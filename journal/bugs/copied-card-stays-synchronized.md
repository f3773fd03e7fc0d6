# A chronyd that copied a card with no grandmaster stayed `synchronized`

**Found by** the tester of outside software.

**How it showed.** 40 s after the grandmaster's death the host was 4 ms off, and `max_error_ns` said 1 ms.

**Cause.** A lost ptp4l ended `synchronized` only if the kernel held no stated error, so that a fallback on NTP would still count. chronyd renews its stated error for as long as it can read the card.

**Fix.** The answer says whether chronyd is on a reference clock or on a server, and only a server excuses a lost ptp4l. That flag is published with the translation, so a restart of the daemon does not forget it.

**Cost.** A host whose reference clock has nothing to do with its idle ptp4l needs `time_source = "chronyd"`.

**Test.** `SourceModel.ACopyOfACardThatFollowsNothingIsNotSynchronized` in tests/daemon/utc/source_model_test.cpp, and `test_a_chronyd_that_copies_the_card_is_a_link_of_the_chain`.
