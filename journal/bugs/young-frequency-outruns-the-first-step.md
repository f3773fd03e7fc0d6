# A young frequency can carry a clock past its first step

**Found by** the test of [another overshoot](late-model-pulls-a-clock-back.md), when [a trial of other rounds](../meeting.md) gave its seeds other histories.

**How it shows.** Three exchanges in ten stall, for up to 100 ms, and the guest is paused 0.1 s after its boot. Its clock then passes the truth by a little more than the promised 250 ns. Every reading is within its bound.
It shows on 4 of the 8,000 such hosts from seed 6900, by up to 278 ns, and on the same four in release 0.7.0. Other seeds gave up to 295 ns.

**Cause.** In that trial we traced guest 1 of seed 6909, which overshot by 283 ns. The clock came from behind, along the lower edge of its proof, which was 138 ns under the truth.
In its third round with samples, it left that edge for the estimate. While an estimate is young, the clock goes only 200 ns in from the edge, and the other 50 ns are for the drift until the next round.
But the clock takes the estimate's frequency at once, and that was about 2 ppm fast. The agent then stalled for 73 ms, so the drift was well over 100 ns.

**What was tried.** Both cures were built [behind switches](../../experiments/first_step/switches.patch), and run in virtual time. Each acts only until the estimate has settled.
The first keeps the frequency near its edge too, but only in HOLDOVER. We had feared for the margin, but that depends on the proof alone. The second shortens the step.

These are the test's hosts, of 8 guests each. The error is each host's worst while SYNCED, averaged over the hosts. The last column has 24,000 fresh hosts, from seed 100000.

| on the 8,000 hosts from seed 6900 | hosts over 250 ns | worst overshoot | error | fresh hosts over 250 ns |
|---|---|---|---|---|
| before the fix | 4 | 278 ns | 229 ns | 26 |
| a step of 150 ns | 0 | 228 ns | 258 ns | |
| a step of 100 ns | 0 | 193 ns | 291 ns | |
| a step that leaves room for the proved drift of 50 ms | 0 | 199 ns | 236 ns | 3 |
| the same for 100 ms | 0 | 96 ns | 273 ns | |
| the frequency on its edge | 0 | 98 ns | 238 ns | |
| the frequency 0.5 ppm in | 0 | 98 ns | 232 ns | 1 |
| the frequency 1 ppm in, which is 50 ns in a preemption of 50 ms | 0 | 113 ns | 230 ns | 1 |
| the frequency as far in as the step leaves room for in 100 ms | 0 | 98 ns | 232 ns | |
| the same for 50 ms | 0 | 186 ns | 230 ns | |

Each had 8 dropouts there, 7 of them avoidable. On other seeds, a step of 150 ns left 4 overshoots of 35, and the last row left 4 of 45.
In a crowd, 0.5 ppm and the room for 100 ms kept the worst guest out of SYNCED for about 20 ms longer. So 1 ppm is the best, and we ran it on more seeds.

| before the fix, and with 1 ppm | 96,000 of those hosts | 68,000, run for 5 s | 6,400 crowded hosts |
|---|---|---|---|
| hosts over 250 ns | 78, 4 | 57, 3 | 0, 0 |
| dropouts | 132, 135 | 805, 807 | 9,651, 9,647 |
| avoidable dropouts | 114, 116 | 716, 718 | 3,476, 3,479 |
| recoveries over 3 s | 0, 0 | 0, 0 | 14,095, 14,092 |
| the worst guest's time outside SYNCED, averaged | 999 ms, 999 ms | 1,288 ms, 1,288 ms | 5,747 ms, 5,747 ms |
| error | 230 ns, 231 ns | 324 ns, 324 ns | 413 ns, 412 ns |

The crowd is the test file's `CROWDED`, with own oscillators, for 9 s. On 96 hosts with random faults, no figure changed.
The seven overshoots that remain are just as large if the clock never leaves its edge, so they have another cause. They are 0.5 to 4.2 µs, which fits [a drift through a wide proof](clock-drifts-through-a-wide-proof.md).

**Fix.** We took 1 ppm. It ends the bug in these runs, and the servo's tests and those in virtual time all pass with it. It adds five dropouts in those 164,000 hosts, for 128 overshoots fewer, and right answers come first.
We traced two of them, on seeds 104151 and 705881. They last 6 and 44 ms, and each comes in a long silence just after the clock has entered SYNCED.
Before the fix, an unanswered round replaced the clock's model there, and with it it does not. By reading, such a round may do so only if it stays under the widest bound of the model in force, and the overshoot had made that bound wider.

Left to try: let an unanswered round take a model that lengthens the margin. The same overshoot [remains in SYNCED](synced-clock-runs-at-a-wide-middle.md).

**Test.** `test_a_clock_that_has_just_left_its_edge_does_not_overshoot_in_a_stall`, in tests/sim/virtual/test_fleet.py, fails without the fix.
