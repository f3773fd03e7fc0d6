# After one overrun, an event loop never slept again

**Found by** the tester of the clients.

**How it showed.** A 1 kHz loop with 800 µs of work took its whole core, and lost 55 to 90 ticks a second.

**Cause.** A busy loop answers late by the lead less its spare time. That was learned as a slow wake-up, so the lead fed on itself. And the wait believed that the loop had slept.

**Fix.** The thread's CPU time shows how long it slept. Only a ring that woke it is learned from, and the wait is told the true spare time. The lead is at most 700 µs.
The counter alone cannot tell a busy loop from a slow wake-up.

**Cost.** Two more system calls for each tick, both before the spin.

**Test.** `Cycle.SleepsForALoopThatWasTooBusyToSleepBeforeTheRing`, in tests/clock/page/cycle_test.cpp.
