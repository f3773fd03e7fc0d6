# A young clock can overshoot while most of its exchanges stall

**Found by** a search of drawn faults in virtual time. **Open.**

**How it shows.** Nine in ten of an agent's exchanges stall, for up to 12 ms. The guest is paused 0.1 s after its boot, for 1 s.
Within 0.3 s of the resume, its clock passes the true time by more than the promised 250 ns. Every reading is still within its bound, and in order.

| 200 hosts of 8 guests | hosts that overshoot | at worst |
|---|---|---|
| as above | 4 | 11 µs |
| the same, with release 0.5.0 | the same 4 | 11 µs |
| three exchanges in ten stall, for up to 100 ms | 3 | 16 µs |
| as above, but the pause comes 2.1 s after the boot | 0 | |

The [search](late-model-lifts-a-clock-past-the-truth.md) ran 60 mixes of stalls, gaps, kills and pauses on 60 hosts each. Of those 3,600 hosts, 25 overshot, in 9 mixes, by up to 24 µs.
Some did so 15 s or more after their boot, in mixes with many pauses and long stalls.

**Cause.** Only one case was traced, of 456 ns. The clock happened to be right, inside a proof of ±75 µs, and drifted through the truth in 100 ms of stalled exchanges. No clock could have known where zero was.
The larger ones are not traced. The table suggests the same cause, since a clock whose rate is not yet known drifts fastest.

The checker [excuses](../../docs/report.md#overshoot) such a crossing only where the scenario stalls every exchange. Here a clean one is possible, but none comes for a while.

**A wrong count.** We first recorded one host of the 3,600. The search printed only the first two breaches of each mix, and those of [another bug](wide-bound-stands-further-ahead.md) hid the rest.

**What was tried.** No fix yet. The next step is to trace the largest case, and see whether its proof still had the truth on both sides of the clock.

**Test.** `test_a_young_clock_whose_exchanges_stall_does_not_overshoot`, in tests/sim/virtual/test_fleet.py, is expected to fail.
