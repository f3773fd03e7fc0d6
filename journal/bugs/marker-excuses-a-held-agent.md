# One marker makes the outage of a hung agent a planned one

**Found by** the tester of marking and monitoring, on the programs after 0.4.0.

**How it showed.** An agent was stopped for 6 s while its applications ran on, and the host logged `agent_silent`. After one `cotime mark` and the return of the agent, the line was `marker`, planned, for all 6.2 s. With no marker it was `agent_held_up`.
docs/cli.md says that a dropout is not planned if it had begun before the marker, or if no agent ran for over 3 s.

**Cause.** `Statistics::outlasts_any_marker` applies only to the first round of a new agent.

**Open.** The agent can see that its counter ran on past the margin before the marker came. But a marked pause with a running counter, or a jump forwards, looks the same, so either those become unplanned too or the manual is wrong.

**Test.** `test_a_dropout_that_began_before_the_marker_is_not_planned`, in tests/cli/test_gaps_in_the_record.py.
