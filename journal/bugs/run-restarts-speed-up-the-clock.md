# A timer that was set again and again made the program's clock fast

**Found by** the tester of unchanged programs and the library.

**How it showed.** Under `cotime run`, a 20 ms timer that was restarted after each expiry made `CLOCK_MONOTONIC` 38% fast.

**Cause.** Each start locked the loop anew, and stepped the clock.

**Fix.** Steps have a budget of two periods, which refills at 500 ppm. A loop beyond it takes the tick after its deadline. That covers sleeping loops too.
Our first try asked only that the period had repeated. A second tester then restarted the timer after every other expiry, and got 23%.
We also weighed stepping at the second expiry. But the bell must be set before that, and would be wrong if another loop locked meanwhile.

**Cost.** A loop that begins again often finds itself late.

**Test.** `test_timers[set_again_and_again]`, in tests/library/run/test_timers.py.
