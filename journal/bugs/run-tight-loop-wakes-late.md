# Under `cotime run`, a loop with little to spare wakes microseconds late

**Found by** the developer who rebuilt `cotime run`, as a remainder of that work.

**How it shows.** With under 150 µs free in each period, it is in phase but as late as the kernel wakes it. That is over 50 µs at normal priority.

**Cause.** It sleeps and does not spin, [so that the threads below it run](run-fast-thread-starves-others.md).

**Why it stays.** To be exact, it must wake before its tick by its worst wake-up, and spin. In a VM that is most of such a period.
0.6.0 did so, and is the attempt: below a base thread of 50 µs, LinuxCNC's servo thread got 0 to 5 of its 3,000 ticks.
Spinning only on a core that nobody else wants would need that knowledge, and a real-time thread can get it only by giving the core up: a task below it waits unseen.

We also tried the library's own mix of sleeps and spins, down to 45 µs of spare time. This is a real-time loop of 200 µs above a busy thread, in three runs.

| spare time | ticks on time: now | with the mix | the lower thread's share of the core: now | with the mix |
|---|---|---|---|---|
| 120 µs | 0% | 92 to 99% | 45 to 48% | 16 to 20% |
| 70 µs | 0% | 68 to 80% | 19 to 23% | 8 to 15% |

A lower thread that needs a third of the core works with no `cotime run`, and would then overrun for good. That is worse than being as late as the program always was, so the mix was not adopted.

**Test.** `test_a_loop_with_little_to_spare_is_on_time`, in tests/library/run/test_stated_limits.py, is expected to fail.
