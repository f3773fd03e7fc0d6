# An observer's or a fast event loop slept through its first tick after a recovery

**Found by** the tester who checked a record of clients' requests.

**How it showed.** Up to half of the first ticks were never given, at periods of 100 ms or less, or to an observer.

**Cause.** Only a cycle slower than its glances was offered the tick between two rings. And an observer's return from its private epoch is a disruption, which started no schedule.

**Fix.** The offer is made at any period over 1 ms, and after that disruption too. A new epoch forgets the last deadline, so the cycle keeps the last that fired, and never offers that again.

**Test.** `CycleAtBoot.AndSoToAFasterLoop` and `CycleInALoop.GetsATickFromBetweenTwoGlancesThoughTheEpochHasChanged`.
