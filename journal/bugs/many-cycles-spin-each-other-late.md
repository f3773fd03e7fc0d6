# Many cycles spun each other late

**Found by** the tester of crowds. The skipped ticks at 4 kHz were first seen on a host with more controllers than cores.

**How it showed.** On four idle cores, 24 cycles of 1 kHz, or 100 of 100 Hz, filled the cores. Over half of their ticks were more than 100 µs late, where plain sleeps were late for 1%. Twelve cycles of 4 kHz skipped 42 to 45% of their ticks, and plain sleeps 2 to 3% when the machine was as quiet.

**Cause.** A thread learns its spin from its latest wake-ups, and a wait for another thread's spin is such a wake-up. So every spin grew to its limit of 700 µs. At 4 kHz that left no room for a sleep, and the threads only spun until the kernel took their cores for milliseconds.
A slow cycle also woke every 0.6 ms to look for a marker, which alone fills two cores at 100 threads.

**Fix.** A thread that keeps being late in spite of its spin gives way for a while: it hardly spins, and sleeps for up to 10 ms at once. [The decision](../crowded-waits.md) has the rules that failed, and the figures.

**Cost.** While a thread gives way, most of its ticks are some tens of microseconds late, and it notices a disruption within 10 ms and not 1. A lone thread pays that too if other work or its hypervisor holds it up often enough. Otherwise it spins as before.

**Tests.** `Wait.ThatKeepsBeingHeldUpCostsLittleMoreThanAPlainSleepUntilItsCoreIsFree` and the tests of `Crowding`, in tests/library/api/wait_test.cpp.
