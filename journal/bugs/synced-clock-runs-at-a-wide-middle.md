# A clock that has just entered SYNCED can overshoot if exchanges stop

**Found by** [a search of crushed hosts](synced-ends-before-its-promise.md) in virtual time. **Fixed.** Release 0.7.0 has it too.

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

**Fix.** While the proved frequency is over 10 ppm wide and the estimate rests on under twelve rounds, a SYNCED clock keeps its frequency near its edge too. The margin is worked out at that frequency, so entry goes by the shorter one.

That alone left 264 ns on seed 1020359. A SYNCED model also makes for the middle of the offsets, which on so short a margin is several ppm. Such a model no longer does.

| overshoot as judged, ns | 1015510 | 1017275 | 1020359 | the worst of 10,000 hosts | their late recoveries | their dropouts |
|---|---|---|---|---|---|---|
| 0.8.0 | 411 | 266 | 660 | 202 | 11,749 | 38,276 |
| the frequency near its edge | 0 | 79 | 264 | 155 | 11,752 | 38,264 |
| **and no course for the middle** | 0 | 14 | 108 | 155 | 11,752 | 38,268 |

We had expected more dropouts, since the bound grows up to twice as fast. They did not come, probably because few clocks enter on so young a frequency.

**Test.** `test_a_clock_that_has_just_entered_synced_does_not_overshoot_in_a_silence`, in tests/sim/virtual/test_fleet.py, replays the three seeds.
