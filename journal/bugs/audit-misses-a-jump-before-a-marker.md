# `audit` says good for wrong readings that a marker hid

**Found by** [the tester of the audit](audit-held-against-readings.md). **Open.**

**How it shows.** The daemon is dead, the counter jumps unannounced, and a marker comes before the next exchange. The readings from the jump to the marker are SYNCED and wrong, and `cotime audit` calls that time good.

**Cause.** Nothing can find them wrong, since the jump passes for part of the pause. But no exchange confirmed them either, so the true answer is unknown.
The record takes all the time up to an ended dropout for SYNCED, and a report does not date the last exchange before each marker.

**Options, none of them built.** A report could carry that date. Or a marker's dropout could begin at the last exchange, which would call clean time bad.

**Test.** `test_a_jump_that_a_marker_hides_from_the_next_exchange_is_not_called_good`, in tests/events/test_audit.py, is expected to fail.
