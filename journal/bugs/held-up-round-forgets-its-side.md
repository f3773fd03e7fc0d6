# A round that is held up after its first exchange forgets the clock's side

**Found by** [a search of crushed hosts](synced-ends-before-its-promise.md) in virtual time. **Fixed.** Release 0.7.0 has it too.

**How it shows.** On 1 of [those 25,600 hosts](synced-clock-runs-at-a-wide-middle.md), a clock passes the truth by 6.2 µs after a pause. It is guest 3 of seed 1018601.
It is in HOLDOVER, with a bound of 2 ms or more, and every reading is within its bound.

**Cause.** We traced each model that the guest published, with its proof. It had not reached a lasting SYNCED before the pause, and the frequency that it remembered was 75 ppm too high.

| at | what happens |
|---|---|
| 5.500 s | The pause ends. The clock runs on with no bound, at the remembered frequency |
| 5.622 s | The first exchange gets through, and is a good one. Its proof is 620 ns wide, and the clock is 14 µs behind |
| 5.629 s | The round steers, 7.2 ms later. After a marker the proof allows 1% either way, so it has grown to 73 µs on each side, and holds the clock |
| 5.813 s | The clock drifts through the truth |
| 5.901 s | The next exchange gets through. The clock is 6.6 µs ahead, of which the judge has watched 6.2, and is brought back |

`Acquisition::aim` takes a side only from the proof as it is when the round steers. The clock was inside that, so it took none, and kept its frequency.
A clock that is known to be behind [runs at the lowest frequency that the counter may have](new-crystal-outruns-the-leeway.md), and would not have crossed.

**What this is not.** It looks like [the drift through a wide proof](clock-drifts-through-a-wide-proof.md), which is a proved limit. But there the exchange itself stalls, so the agent never learns the side.
Here it had the evidence: at the declared 500 ppm, the counter could have made up only about 4 µs of the 14. So we do not count this case as proved.

**Fix.** The side comes from the proof as it was at the exchange, widened only by the declared envelope. The clock then goes to the proved edge, so a counter outside the envelope loses nothing by it. On that seed there is no overshoot now.

**Test.** `test_a_clock_keeps_to_the_side_that_an_exchange_of_a_held_up_round_proved`, in tests/sim/virtual/test_fleet.py, replays that seed.
