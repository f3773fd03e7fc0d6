# Pauses wear a true asymmetry down, and the next save stores the loss

**Found by** the tester of the fixes to the stated rate. **Open.** 0.8.0 has it too, and worse.

**How it shows.** A guest has learned 300 ns from a one-way delay that stays. After three marked pauses it had 0 to 174 ns, and was 70 to 295 ns off. With no pause it kept the value. 0.8.0 was up to 755 ns off. No bound is at fault.

**Cause, by reading.** The round trip wanders by 100 to 200 ns. After a pause the estimate is fresh, and cannot show which direction a fall came from. So the fall is [put down to the delay that was learned](stale-asymmetry-overshoots.md), and the cleanest known round trip never rises again.

**Left to try.** One pause cannot tell the two cases apart, and the other choice overshoots. But the value could come back when the round trip does.

**Test.** `StoredValues.APauseAfterWhichBothDirectionsAreQuickerKeepsTheAsymmetry` is expected to fail.
