# After the counter jumps back, an outage passes for a recent exchange

**Found by** reading the code, and then repeated on the real programs.

**How it showed.** The daemon had been dead for a second when the counter jumped back by an hour. `since_last_sample_ns` fell to 0, and would have stayed there for that hour.
`cotime doctor`, the metrics, `cotime new-epoch` and the test for a calibration worth saving all take that for a daemon that answers.

**Cause.** It was the counter now, less the counter at the last exchange, and no less than 0.

**Fix.** When a round with no answer finds the counter below the last round's, the last exchange is moved back as far.

**Test.** `test_an_outage_stays_as_long_when_the_counter_jumps_back`, in tests/clock/page/test_questioned_bounds.py.
