# A guest that left during an outage was left out of the host's audit

**Found by** the tester of stored data.

**How it showed.** A guest was in HOLDOVER while the daemon was down, and was shut down before its return. The host's audit of that time said good, of the other guest alone.

**Cause.** A guest's stay ended with its record. The line `guest_missing` counted for nothing, though it says just that nobody knows when the guest left.

**Fix.** The stay reaches to the moment at which that line was logged. The same holds for a stop that a blank region shows. The [roll](../no-news.md#the-roll) covers a guest that also came during the outage.

**Tests.** `HostHistoryTest.AGuestThatLeftUnseenIsAskedAboutUntilItWasFoundGone`, and two faults of tests/storage/events/test_all_clear.py.
