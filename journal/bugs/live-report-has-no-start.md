# A live report gave its start as 0

**Found by** the tracing of [an overshoot](standing-clock-overshoots.md). No release had it.

**Cause.** `host.start_ns` was copied before second 0 had begun. The tests place stolen time by it, so they found none in any span, and were stricter than meant.

**Fix.** It is copied while the run goes on. `test_every_promise_holds`, in tests/sim/live/test_random_faults.py, checks it.
