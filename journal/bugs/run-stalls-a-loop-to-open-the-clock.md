# Under `cotime run`, a loop stood for a second while the library opened the clock

**Found by** a tester of the clients. [Trying again to open the clock](run-child-without-a-clock.md) had caused it.

**How it showed.** A plain user's 1 ms loop started while the agent was down. The next agent was held up once its socket listened, and one sleep of the loop took 987 ms.

**Cause.** The loop's own thread opened the clock with the patience of `cotime_open`, which waits a second for the agent's loan.

**Fix.** Within a loop it has the patience of a read, 2 ms. The opening at the program's start still waits in full. No other call of the preloaded library opens a clock.

**Test.** `test_a_loop_does_not_wait_for_an_agent_as_it_opens_the_clock`, in tests/library/run/test_lost_trust.py.
