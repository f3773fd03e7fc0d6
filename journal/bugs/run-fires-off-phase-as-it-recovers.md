# Under `cotime run`, a recovering loop may fire once between the old phase and the new

**Found by** a tester of the clients.

**How it shows.** The schedule's phase moves while the clock is untrusted. A polled timerfd of 50 ms then has periods of 0.74 and 0.45, in place of one of 0.20. A sleep of 500 ms does the like in half of its recoveries, as in 0.6.0. A blocking `read` does not.

**Cause.** A long wait looks at the clock again in mid-period, and steps the program's clock as soon as that is trusted. If the step is longer than what is left, the deadline has passed, and the loop fires at once.

**Open.** Putting the step off until the next wait [was built](../../experiments/run_recovery/step-after-the-tick.patch). The sleeping loop then had one short period in six recoveries of six. It was not taken: the polled timer was no better, and a slow loop fires untrusted after any dropout in its period, however brief.
Left to try: put the step off only if it is longer than what is left, also in `Timer::renew_expiry`.

**Test.** `ASlowLoopFiresAtMostOnceBetweenTheOldPhaseAndTheNew`, in tests/library/run/loop_test.cpp, holds it to that, and expects the failure.
