# Two stalled exchanges passed for a settled frequency

**Found by** a search in virtual time for the cause of [a live overshoot](standing-clock-overshoots.md). Release 0.4.0 does not show it.

**How it showed.** With agents that lose 60% of their time, and three exchanges in ten stalled, 36 corrections on 1,500 hosts overshot, by up to 34 µs among those that we read.

**Cause.** Evidence counted as mature after one second, however little it proved. So an estimate of 400 ppm, from a proof of 0 to 771, replaced a true 29 and stayed [settled](boot-overshoots-at-a-guessed-frequency.md). The clock then caught up at that pace.

**Fix.** Only a proof that is 10 ppm wide or less settles a frequency, or replaces a settled one. None of 3,000 hosts then overshot.

**Test.** `test_a_frequency_from_stalled_exchanges_makes_no_overshoot`, in tests/sim/virtual/test_fleet.py.
