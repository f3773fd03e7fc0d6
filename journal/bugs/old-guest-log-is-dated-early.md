# A guest's log from 0.5.0 was dated a second early

**Found by** the tester of stored data.

**How it showed.** None of 8 dropouts was bad, and the clean second before each was.

**Cause.** Such a line gives no age, and was taken to have its greatest.

**Fix.** The promptest nearby line of its epoch ties the guest's clock to the system's. A line for a disruption is written at once. If no nearby line was, the dates are late by up to a second, so a line is still listed from a second earlier.

**Tests.** `GuestHistoryTest.LinesThatGiveNoAgeAreDatedByThePromptest`.
