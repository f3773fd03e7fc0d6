# `audit` said good for wrong readings that a marker hid

**Found by** [the tester of the audit](audit-held-against-readings.md). **Fixed.**

**How it showed.** The daemon is dead, the counter jumps unannounced, and a marker comes before the next exchange. The readings from the jump to the marker are SYNCED and wrong, and `cotime audit` called that time good.

**Cause.** Nothing can find them wrong, since the jump passes for part of the pause. But no exchange confirmed them either. The record took all the time up to an ended dropout for good.
A lost region or an alarm hides a jump in the same way. So does a long outage with no disruption at all, once the bound has grown wider than the jump.

**Fix.** Good reaches only as far as the last confirming exchange. For each of its four dropouts, the report says how long before it that exchange was, and that time is `unconfirmed`.
The first quick exchange after the dropout's start takes this back if no disruption has come, and it lies within 1 µs of the old clock's line. Zero means "not known", which is what an agent of 0.5.0 writes there.
A reboot, a move and a dead agent needed nothing, since the record already stopped at the last exchange.

| option | verdict |
|---|---|
| A dropout begins at the last exchange | On paper. It calls clean time bad, up to 30 s for each outage |
| Only the agent's own record has the date | On paper. The host would still say good |
| One date, for the last dropout | On paper. Two dropouts between two looks would lose all the time before the first |
| Four lengths of 16 bits, in the report's last spare word | Built |
| No later exchange ever confirms a holdover | On paper. One lapse costs 2% of a run of the random faults |

**Cost.** With a running daemon it is nothing as a rule, since a marker's dropout already began at the agent's last round.
Under random outages, the host called 99.79, 99.68 and 99.76% of the clean readings good, and the guest 99.80, 99.69 and 99.76%. [Before](../audit.md), it was 99.65 to 99.78%.
A clock that has only just been SYNCED may drift too far to be confirmed. Of 68 such guests that were stopped for 2.6 to 3.4 s, two came back over 1 µs off, and the median was 0.3 µs.

**What went wrong on the way.** The lengths are rounded, so a sliver of `unconfirmed` stood before each wrong stretch. The record now ignores half a millisecond, which the widening of a dropout covers.

**Tests.** `test_a_jump_that_a_marker_hides_from_the_next_exchange_is_not_called_good`, and the fault `hide_a_jump` in tests/storage/events/test_random_faults.py. record_test.cpp and statistics_test.cpp have the rule.
