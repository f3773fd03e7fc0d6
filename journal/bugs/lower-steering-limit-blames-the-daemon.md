# A lowered steering limit was logged as `daemon_silent`

**Found by** a tester of monitoring.

**How it showed.** The daemon was restarted with a lower `steering_limit_ppm` for a steered reference. The guest had over 3 s of margin, and dropped out with the cause `daemon_silent`.

**Cause.** The agent withdraws its bound at any change of the limit, but the daemon raises an alarm only for a higher one. So the dropout had no cause of its own, and the rounds that the restart left unanswered got the blame.

**Fix.** A dropout in the round in which the limit changes is `reference_broke`.
An alarm for a lower limit too was weighed. It would take a sound bound from guests that have no agent.

**Tests.** `StatisticsTest.BlamesNoSilenceForANewSteeringLimit`, and `test_a_lower_steering_limit_is_a_change_of_the_reference` in tests/tools/cli/test_true_causes.py.
