# A handle stayed on a lost page for a quarter of a second after the next agent was SYNCED

**Found by** CI, in the test of monitoring under random faults, on seed 795381584. That seed showed it in 3 runs of 12.

**How it showed.** The page was deleted, and the agent was killed before it had made another. The handle's bound lapsed. A new agent started, and was SYNCED 150 ms later.
The metrics and `cotime status` said so, while the application read HOLDOVER for another 80 ms.

**Cause.** Nobody can flag a page that has no name. Its handles find the next one by themselves, and they looked only four times a second.

**Fix.** Unless they are SYNCED they look every 20 ms, as a handle already did that knew its page to be lost. A new page appears with its first exchange, about 100 ms before it is SYNCED.
The cost is 50 calls of `stat` a second for 4, in readings that are not SYNCED, while both the agent and the daemon are silent.
Under a silent agent, SYNCED reads too take the careful path every 20 ms, with four loads from the region for one. The test of those loads waited 100 ms after a look, and now waits 19.

**Options that lost.**

- A look at the region's claim in every read that is not SYNCED. It needs no system call, but it misses a region that was lost along with the page.
- One rate for every handle, which saves a timer. A SYNCED read would then call the kernel 12 times as often, and the audit's limit on that would have had to go up.

**Wrong guess.** The first suspect was [a handle that is stranded by two losses](stranded-handle-stands.md). The first replay did not show the bug, since there the agent mended the page before it was killed.

**Test.** `AnyLoss.WhileNoAgentRunsIsFollowedAsSoonAsTheNextIsSynced`, in tests/clock/page/loss_test.cpp.
