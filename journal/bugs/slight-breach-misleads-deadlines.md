# After a slight breach of the steering limit, a far deadline is wrong for over 20 ms

**Found by** the tester of the time sources.

**How it shows.** With a limit of 1 ppm and a change of 2, a deadline 0.7 s ahead was 1,468 ns off 65 ms later, with a bound of 981.

**Cause.** The daemon sees a breach only once it has moved the clock by more than the error of two looks, some tens of nanoseconds.

**Why it is open.** Until then the looks also fit a clock that has kept its limit, and the time grows without end as the excess shrinks.

**What shortened it.** The daemon now also [reads the kernel's own rate](gradual-breach-goes-unseen.md), every 0.25 s. That ends the time at 0.25 s for chronyd and linuxptp. Reading it with each sample would put a system call that takes a lock into a timing thread.

**The attempt.** experiments/slight_breach widens a deadline's bound by the largest change of rate that the looks of the last 20 ms could hide. The test then passes, but every deadline pays for it, on a host that keeps its limit:

| ahead | 25 ms | 70 ms | 200 ms | 700 ms |
|---|---|---|---|---|
| bound with the patch, ns | 331 | 1,026 | 3,167 | 11,419 |

A deadline is SYNCED for 70 ms in place of 0.7 s, and three tests of sound hosts fail. A program that gives its device SYNCED deadlines 100 ms ahead would never get one.
It would gain little, since the same breach makes each deadline wrong that it converted in the 0.7 s before. So the patch was not adopted. No narrower rule can work: the two clocks give the same looks.

**Test.** `SlightBreach.LeavesNoWrongDeadlineAfter20ms` in tests/daemon/utc/calendar_test.cpp, expected to fail.
