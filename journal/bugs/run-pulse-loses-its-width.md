# Under `cotime run`, a pulse that ends by another kind of wait lost its width

**Found by** the tester of the rebuilt `cotime run`, and the second tester of the clients.

**How it showed.** A timerfd loop slept until 3 ms after each expiry, and the pulse lasted its whole period of 10 ms. A follower that ended its pulse by a semaphore or a one-shot timer got none at all.

**Cause.** The sleep was locked as a loop of its own, and put off to the next tick. The other waits lacked the delay of the tick that they count from.

**Fix.** A thread remembers its last tick or expiry. A deadline within that period gets the same delay, unless it seems to count from a reading of the clock.
Only sleeps get a timer's delay, since an event loop's other time-outs have nothing to do with one of its timers.

**Test.** `test_timers[pulses]`, and `pulses semaphore` and `pulses timer` of `test_loops_that_sleep`.
