# A guest with dates in the future pushed all others out of `cotime events`

**Found by** the tester of the guards, on the programs of 0.4.0.

**How it showed.** The list shows the newest 20, and they were all from one guest.

**Cause.** The host took a guest's dates as they came.

**Fix.** Nothing begins after it was seen or logged, and no length is negative.

**Test.** `IncidentWatchTest.NothingBeginsAfterItIsSeen`.
