# A young frequency can carry a clock past its first step

**Found by** the test of [another overshoot](late-model-pulls-a-clock-back.md), when [a trial of other rounds](../meeting.md) gave its seeds other histories. **Open.**

**How it shows.** Three exchanges in ten stall, for up to 100 ms, and the guest is paused 0.1 s after its boot. Its clock then passes the truth by a little more than the promised 250 ns. Every reading is within its bound.
It shows on 4 of the 8,000 such hosts from seed 6900, by up to 278 ns, and on the same four in release 0.7.0. Other seeds gave up to 295 ns.

**Cause.** In that trial we traced guest 1 of seed 6909, which overshot by 283 ns. The clock came from behind, along the lower edge of its proof, which was 138 ns under the truth.
In its third round with samples, it left that edge for the estimate. While an estimate is young, the clock goes only 200 ns in from the edge, and the other 50 ns are for the drift until the next round.
But the clock takes the estimate's frequency at once, and that was about 2 ppm fast. The agent then stalled for 73 ms, so the drift was well over 100 ns.

**What was tried.** No fix. The frequency could stay near its edge too, until the estimate has settled. But the bound would then grow twice as fast, which halves the margin with which every guest enters SYNCED. We did not measure that cost.

**Test.** `test_a_clock_that_has_just_left_its_edge_does_not_overshoot_in_a_stall`, in tests/sim/virtual/test_fleet.py, is expected to fail. It fails outright at an overshoot of over 400 ns.
