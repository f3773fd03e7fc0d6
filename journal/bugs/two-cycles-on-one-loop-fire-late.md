# Two cycles on one event loop fired out of order

**Found by** the tester of the clients.

**How it showed.** With ticks 100 µs apart, 46% of the first cycle's were LATE.

**Cause.** Each descriptor took the other's spin for slowness, and lengthened its lead until it rang first.

**What failed.** We let a thread note its cycles' next ticks, and put off a ring that would come before another's earlier tick. That brought the 46% down to under 3%, but a second tester broke each form of it, and we took it out.

| tried | what went wrong |
|---|---|
| Ring at the earlier tick | Its interrupt made that tick 18 µs late every time. With a pool of threads, over half were LATE |
| Ring 50 µs before it, except in a pool, and learn nothing during another's wait | A third cycle's ring hit the first tick. Two cycles of 125 µs lost 99% of the second's ticks. A lead that had grown never shrank |

**What is fixed.** A third form moves no ring. A cycle that was kept waiting by an earlier tick learns that cycle's lateness in place of its own, so their leads stay alike. These are the worse cycle's lost ticks, in three runs on a busy machine.

| cycles on one `poll` loop | before | after |
|---|---|---|
| two, 30 µs apart, the later served first | 50 to 56% | 1 to 5% |
| two, 100 µs apart | 1 to 4% | 2 to 15% |
| three within 60 µs, served in reverse | 79 to 91% | 59 to 73% |
| two at 8 kHz, 30 µs apart | 20 to 25% | 19 to 46% |

Under asyncio, where it was found, 1.4% were LATE.

**What is open.** When both descriptors are ready, the loop chooses whose wait to call. To keep the later one unready, it must ring during the other's wait, which is what failed above.
A wait that returned at once instead would need a result that today's programs take for lost trust or a signal.

**Test.** `Cycle.DoesNotLengthenItsLeadByTheWaitForAnEarlierCycle`. `Cycle.RingsWithinTheWaitForAnEarlierTickOfTheSameLoop` is expected to fail.
That one passed only with the first two forms, which did more harm than the bug. It still asserts that the rings come in the order of their ticks.

Both tests once read the machine's clocks, as did `Cycle.SleepsForALoopThatWasTooBusyToSleepBeforeTheRing`, which 105 µs of further CPU time could fail. Their threads now get scripted ones.
