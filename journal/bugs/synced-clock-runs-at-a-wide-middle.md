# A clock that has just entered SYNCED can overshoot if exchanges stop

**Found by** [a search of crushed hosts](synced-ends-before-its-promise.md) in virtual time. **Open.** Release 0.7.0 has it too.

**How it shows.** Eight guests have their own oscillators. Their agents are kept from running for 60% of the time, the daemon for 30%, and three exchanges in ten stall on each side.
On 3 of the 25,600 such hosts from seed 1000000, a booting clock catches up from behind, enters SYNCED, and then passes the truth by more than the promised 250 ns.
On those three, every reading is within its bound, and every SYNCED one is within 1 µs.

| seed | guest | entered SYNCED at | proved frequency, less the true one | the clock's, less the true one | overshoot, as judged | the furthest that it went |
|---|---|---|---|---|---|---|
| 1015510 | 1 | 3.38 s | -2.1 to 13.3 ppm | 7.6 ppm | 411 ns | 585 ns |
| 1017275 | 0 | 2.38 s | -0.8 to 10.6 ppm | 6.0 ppm | 266 ns | 819 ns |
| 1020359 | 0 | 2.76 s | -0.5 to 15.3 ppm | 7.4 to 8.6 ppm | 660 ns | 1,292 ns |

The last two columns differ because the judge watches a correction for only 100 ms after it arrives. Each clock drifted on after that, and was in HOLDOVER by the time that it was furthest off.

**Cause.** We traced each model that these guests published, with its proof. Few exchanges had got through, so the proved frequency was still wide, and the truth lay near its lower edge.
The clock entered SYNCED while its estimate rested on only two rounds. `Margin::synced_model` runs a SYNCED clock at about the middle of the proved frequencies, since that gives the longest margin.
That was 6 ppm or more too fast. No exchange narrowed the frequency for 150 ms or more, and the clock drifted through the truth.

**What this is not.** The judge is right, since it reads the true time. [The drift through a wide proof](clock-drifts-through-a-wide-proof.md) needs a clock that does not know its side, and these knew that they were behind.
It is the rest of [a young frequency's overshoot](young-frequency-outruns-the-first-step.md), whose fix keeps the frequency near its edge only in HOLDOVER.

**Left to try.** No fix has been tried, and nobody has shown that there is none.

| idea | its likely cost |
|---|---|
| Keep the frequency near its edge in SYNCED too | The bound grows up to twice as fast, so the margin is shorter and there are more dropouts |
| Enter SYNCED only once the proved frequency is narrow | These hosts [already miss the 3 s](stalled-crowd-enters-late.md), and would miss them more often |

**Test.** `test_a_clock_that_has_just_entered_synced_does_not_overshoot_in_a_silence`, in tests/sim/virtual/test_fleet.py, replays seed 1020359 and is expected to fail. It fails outright above 700 ns, as judged, or if a bound is false.
