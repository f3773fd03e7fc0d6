# One marker made the outage of a hung agent a planned one

**Found by** the tester of marking and monitoring, on the programs after 0.4.0.

**How it showed.** An agent was stopped for 6 s while its applications ran on, and the host logged `agent_silent`. After one `cotime mark` and the return of the agent, the line was `marker`, planned, for all 6.2 s. With no marker it was `agent_held_up`.
docs/reference/cli.md says that a dropout is not planned if it had begun before the marker, or if no agent ran for over 3 s.

**Cause.** `Statistics::outlasts_any_marker` applied only to the first round of a new agent.

**Fix.** The marker's date decides. If it lies after the end of the margin, and the counter has run on at least until then, readers had left SYNCED first, and the cause is `agent_held_up`. A frozen counter falls short of the date, so a pause that is marked only at its end stays planned. Of two markers the earlier counts.

A long pause with a running counter, or with a jump forwards past its own length, is now unplanned if it is first marked after the margin. From inside it is the same as a hung agent. Marking it at its start keeps it planned.

**Tests.** `test_a_dropout_that_began_before_the_marker_is_not_planned` and `test_a_pause_that_is_marked_at_its_start_and_at_its_end_is_planned`, in tests/tools/cli/test_gaps_in_the_record.py.
