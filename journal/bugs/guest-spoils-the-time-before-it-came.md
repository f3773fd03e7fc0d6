# A guest made its host unknown for time in which it was not there

**Found by** seed 6 of tests/storage/events/test_all_clear.py, in about half of its runs, and by the tester of the operator's tools.

**How it showed.** Only 31% of the host's calm time was good. A guest had left in an outage, and the next daemon found it gone just while the system clock was a day behind.
A guest that came back also made all of its absence unknown, if it had left under 0.6.0 or in an outage, or had never had an agent.

**Cause.** A guest's stay began at the earliest date in its files. That may be the date of a clock that was set back later, or the beginning of time if its first lines are lost. And a guest that had a region counted as having always been there.

**Fix.** A stay begins with the first stretch that was written, or with the region's birth if that is earlier. Before that, the [roll](../no-news.md#the-roll) shows whether the guest was there. Time that has no roll is judged as before.
A daemon that sees a guest come also records its absence since its own start, even if another daemon missed its leaving.
Believing every logged stop of a guest that is back was built and undone. A tester showed that 0.6.0 logs one for a guest that runs on with no agent.

**Tests.** In tests/storage/events/host_history_test.cpp, those from `ALineOfAClockThatWasSetBackDoesNotPutItsGuestOnTheHostEarlier` on, and `test_a_guest_that_left_in_an_outage_changes_nothing_by_coming_back`.
