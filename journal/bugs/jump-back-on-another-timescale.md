# A jump back under a marker of another timescale sets the clock back, though a daemon runs

**Found by** the tester of the core, on the programs of 0.4.0.

**How it showed.** The daemon was down for 2 s, and came back on a new timescale while the guest was paused. The guest was marked, and its counter set back by 60 s.
Within one epoch the clock went back by 6 to 17 ms with a running agent, and by 2,008 ms with an agent that had been dead for 2 s. On the same timescale it did not go back.
docs/internals/clock-page.md says that a running daemon's time holds the clock up.

**Cause.** In `judge` (src/clock/page/terms.cpp) a date on another timescale is of no use, so the clock is read at the start of its last model. Only the old daemon's last time holds it up.

**Open.** Such a marker is an undated one, and the new host's time says nothing about the old epoch. No fix is possible between handles: see [unseen-counters.md](../unseen-counters.md). Each handle keeps its own order, and docs/internals/clock-page.md no longer says that any running daemon holds the clock up.
Another epoch for a counter that is below the model's start would only rename the step back, and would miss every smaller jump.

A timescale that was [taken under a held alarm](timescale-taken-under-a-hold-has-no-tie.md) used to count as another.

**Test.** `test_a_running_daemon_keeps_order_under_a_marker_of_another_timescale` in tests/clock/page/test_faults_together.py.

**Closed by the ceiling.** No member reads below another under any marker, since the clock stands at the [ceiling](../ceiling.md) and needs no date for that. What is said above describes the page before it, and the tests that remain no longer have a mark.
