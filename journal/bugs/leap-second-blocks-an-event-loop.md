# At a leap second, a UTC cycle's wait blocked its event loop for a second

**Found by** a tester of the clients.

**How it showed.** With a period of 1 or 2 s and a tick at midnight, the descriptor rang a second too soon, and the wait took that long.

**Cause.** Before its spin to midnight, the cycle set its timer for the following tick. The leap came in the spin, and put that tick a second further off. The timer was not set again, since it was for the same deadline.

**Fix.** The timer forgets its deadline whenever the cycle's time breaks: at a leap, a step of UTC or TAI, or a new epoch.

**Test.** `Cycle.SetsItsTimerAgainIfTheClockIsSetBackInTheSpin`, in tests/clock/page/cycle_test.cpp.
