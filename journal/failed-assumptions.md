# After an assumption has failed

## Problem

0.2.0 met a contradiction by starting afresh on the same assumptions. A counter 600 ppm off was therefore outside its bound for a whole run, and a ramp past the envelope
gave a contradiction every second or two for ever, with wrong readings before each.

## The limit on the frequency

Widening it after the first contradiction would still leave the first round's readings wrong. But the limit only ever bounds those readings: two rounds measure the frequency to
within about 100 ppm. So the proof starts from ±1%, and the setting is checked against what is measured, and named if it was wrong. The first round's bound now grows
20 times faster, for 8 ms, in HOLDOVER. A single exchange's bound is wider by 1% of its length, so the vectors on paper now follow two earlier rounds; their allowance is unchanged.

## The envelope

| option | result |
|---|---|
| Widen by as much as would have explained the miss | one unmarked shift of 5 µs in 7.8 ms reads as 640 ppm, and the guest is never SYNCED again |
| Widen by a fixed factor at every contradiction | a few unmarked jumps cost the ride-through, and the doctor blames the wrong setting |
| **The same, unless the miss is more than any frequency within the limit could explain** | a jump widens nothing, and no new constant is needed |

The factor, on 200 drawn triangle ramps of 0.15 to 20 ppm/s in virtual time. A guest is "still wrong" if any reading from second 25 to 55 was outside its bound.

| factor | still wrong | contradictions | SYNCED at the end |
|---|---|---|---|
| 1, as in 0.2.0 | 198 | 6,448 | 192 |
| 2 | 43 | 838 | 194 |
| **4** | 5 | 474 | 172 |
| 8 | 4 | 347 | 172 |

On 200 fresh seeds and the final policy, 4 gave 4 still wrong and 157 SYNCED. Doubling was the first guess. It fails because an envelope that is only a little too narrow gives no contradiction: the proved interval trails the truth,
but still touches each new exchange. The last few guests are of that kind too, and no rule that waits for a contradiction can reach them. They are outside their bound by less than a round trip.

A contradiction cannot say whether the step, the ramp or a floor was at fault, so all three give way together. Floors also go when a single exchange beats their sum.

Nothing narrows again by itself: a quiet hour does not show that the cause has gone. A reboot does it. After a restart with another envelope, the agent uses the wider of that and its own widened one.

## Where a failure is remembered

The clock page records it. In case the page is lost, so do the region and a file in the state folder. An agent that finds neither page nor region, and whose disk does not answer, cannot tell that from a boot.
It starts with its settings, and takes in the file when the disk answers. If that brings news, it costs one dropout.
