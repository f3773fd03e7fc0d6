# A loop with little time to spare starved the threads below it

**Found by** the tester of unchanged programs and the library. A second tester found it for timerfds too.

**How it showed.** Under `cotime run`, a 1 ms servo thread ran once in 0.8 s below a base thread of 40 µs.

**Cause.** So short a wait only spins.

**Fix.** With under 150 µs to spare, a loop sleeps in the kernel. A timer's thread may come just before its tick because it was woken late, so its CPU time decides. Its bell then rings at the tick itself.
With an early bell and a second sleep, the two interrupts still left the thread below under 0.1% of the core. For a timer that is [only a part of a cure](run-tight-timer-takes-the-spare-time.md).

**Cost.** Such a loop is as late as the kernel wakes it, by some microseconds.

**Test.** `test_loops_that_sleep[little_to_spare]`, in tests/library/run/test_sleeping_loops.py. `test_timers` has a case of that name too.
