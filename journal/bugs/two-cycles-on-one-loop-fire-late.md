# Two cycles on one event loop fired out of order

**Found by** the tester of the clients.

**How it showed.** With ticks 100 µs apart, 46% of the first cycle's were LATE.

**Cause.** Each descriptor took the other's spin for slowness, and lengthened its lead until it rang first.

**Open.** We let a thread note its cycles' next ticks, and put off a ring that would come before another's earlier tick. That brought the 46% down to under 3%, but a second tester broke each form of it, and we took it out.

| tried | what went wrong |
|---|---|
| Ring at the earlier tick | Its interrupt made that tick 18 µs late every time. With a pool of threads, over half were LATE |
| Ring 50 µs before it, except in a pool, and learn nothing during another's wait | A third cycle's ring hit the first tick. Two cycles of 125 µs lost 99% of the second's ticks. A lead that had grown never shrank |

Left to try: a wait that returns at once if another of the thread's cycles is due sooner. It needs a result that today's programs do not expect.

**Test.** `Cycle.RingsWithinTheWaitForAnEarlierTickOfTheSameLoop`, in tests/clock/cycle_test.cpp, is expected to fail.
