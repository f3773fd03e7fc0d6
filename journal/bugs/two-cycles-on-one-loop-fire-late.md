# Two cycles on one event loop fired out of order

**Found by** the tester of the clients.

**How it showed.** With ticks 100 µs apart, 46% of the first cycle's were LATE.

**Cause.** Each descriptor took the other's spin for slowness, and lengthened its lead until it rang first.

**Fix.** A thread notes the next ticks of up to eight cycles. A descriptor rings within the wait for another's earlier tick, and learns nothing from a ring that comes during another's wait.
At first that also put off rings that a pool of threads answers, and counted an untrusted cycle's glance as a tick. A second tester found both by reading.
Worse, we aimed the later ring at the earlier tick itself, and its interrupt made that tick 18 µs late every time. It now comes 50 µs before, and the earlier cycle rings that much sooner.
One lead for both would order the rings, but a loop on `poll` that finds both ready takes them in its own order.

**Test.** `Cycle.RingsWithinTheWaitForAnEarlierTickOfTheSameLoop`, in tests/clock/cycle_test.cpp.
