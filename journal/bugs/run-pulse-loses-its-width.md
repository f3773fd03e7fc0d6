# Under `cotime run`, a timerfd loop's pulse lasted a whole period

**Found by** the second tester of the clients.

**How it showed.** A thread slept until 3 ms after each expiry of a 10 ms timer, and woke at the next tick.

**Cause.** Those sleeps were locked as a loop of their own.

**Fix.** A thread with no running loop remembers the last expiry that it waited for. A sleep within that period gets the expiry's delay, and no tick.
At first that held only for a thread that had never had a loop, and one sleep to a past time made all later ones late. The next tester found both.

**Test.** `test_timers[pulses]`.
