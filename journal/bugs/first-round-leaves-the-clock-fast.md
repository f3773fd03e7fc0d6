# A death after the first round of a recovery left the clock 1% fast

**Found by** the tester of the core, on the programs of 0.4.0.

**How it showed.** The agent was killed one round into a recovery. After 30 s the clock was 313 ms ahead, and a marker set it back by 208 ms.

**Cause.** A clock that was ahead followed the interval's high edge at that edge's own frequency, which one round proves only to 1%.

**Fix.** It takes an edge's frequency only within 100 ppm of the last measured one. Until then it keeps that, stays 10 µs short of the edge, and begins to settle only 50 ms later. That lengthens a quick recovery by about 50 ms. With 16 ms it still overshot in 24 hosts of the late path.
A death in the next few rounds can still leave it up to 100 ppm off, which a marker allows for during 1,000 s.

| also tried | result |
|---|---|
| the measured frequency, right at the edge | It overshot by 2.2 µs when the counter's rate had changed by 26 ppm in a marked pause, and a gap followed |
| the same, short of the edge by all that the proof allows in 50 ms | It arrived later but settled as early, and overshot by 381 ns on a path that is late in one direction |

**Test.** `Holdover.AfterTheFirstRoundOfARecoveryKeepsToTheKnownFrequency`, in tests/servo/sync/recovery_test.cpp. `test_a_change_of_rate_in_a_pause_causes_no_overshoot`, in tests/sim/virtual/test_fleet.py, has the first of those.

**Superseded.** The leeway was [used up by a long gap](new-crystal-outruns-the-leeway.md). The clock now runs at the edge of the declared envelope, and the first test is `Holdover.AfterTheFirstRoundOfARecoveryStraysOnlyToTheEdgeOfTheEnvelope`.
