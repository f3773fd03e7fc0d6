# The widest recent bound misses the reading at a lost page

**Found by** the tester of the clients and connectors.

**How it showed.** A guest's page was deleted. Its application got an unbounded reading, and the dropout was counted. `cotime_guest_widest_recent_error_bound_seconds` then said 121 ns. After a marker it says `+Inf`.

**Cause.** `Statistics::count_round` notes only the bounds of the two models. A hand-over keeps the evidence, so neither is unbounded.

**Fix.** A hand-over counts as an unbounded reading.

**Test.** `test_the_widest_bound_covers_the_unbounded_reading_at_a_lost_page`, in tests/monitor/test_counts_and_panels.py.
