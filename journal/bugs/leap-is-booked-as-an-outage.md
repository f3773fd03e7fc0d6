# A leap of the counter is booked as an outage of its own length

**Found by** the tester of the clients and connectors.

**Promise.** `cotime_guest_outside_synced_seconds_total` leaves out a jump of the counter. A line of `cotime events` runs from the last moment known to be SYNCED to the next. The doctor warns of an unplanned dropout within the last hour.

**How it showed.** A guest's counter leapt 2 h ahead with no marker, and `cotime new-epoch` followed 2 s later. The guest was out of SYNCED for 2.3 s.

| what | said |
|---|---|
| the time outside SYNCED | 7,200 s |
| `cotime events` | a dropout of 2.00 h, which began 2 h before the leap |
| `cotime doctor` | "none unplanned lately" |
| `cotime_guest_since_dropout_seconds`, for an earlier dropout | too old by the leap |

With a dated marker at the same leap, all were right.

**Cause.** Only the exchanges show such a leap, so the round has no disruption, and `Statistics::time_passed` goes by the counter. The dropout's start is a time from before the leap.
At the new epoch, `follow_epoch` moves every date back by the clock's step, which is right only for dates from after the leap.

**Fix.** Dates move only when the timescale changes. A round counts no more time than the host's clock has shown since the last exchange.
A total cannot be taken back, so a gap of over 3 s with no fresh exchange is added only when the next exchange confirms it. The same leap now books 2.1 to 2.3 s.

**What failed.**

- Capping by the model's target. In the first round after the leap the target has leapt too, since one exchange does not yet overturn it. It booked 7,200 s.
- Capping by the exchange, and deferring only a round with a disruption. The first round after a pause often misses its window, and has neither an exchange nor a disruption. That passed one run, and booked 7,200 s in the next.

**Mended later.** If the round with the leap had no exchange, the dropout was dated at the end of the old margin. The exchange that shows the leap now moves that date back, as far as the round before.
In a guest's log, the line `found_wrong` gives its stretch by the guest's clock, as the stamps do, so it includes the leap.

**Tests.** `LeapTest`, in tests/agent/statistics_test.cpp, and `test_a_leap_with_no_marker_is_not_booked_as_an_outage`, in tests/monitor/test_counts_and_panels.py.
