# A large step of the rate takes readings further than a round trip from their bound

**Found by** the tester of the core. **Open.**

**How it shows.** The manual says that while exchanges come, a broken envelope leaves a reading outside its bound by less than a round trip. With round trips of 90 to 200 ns, a step of 100 ppm gave 0.6 µs, and one of 450 ppm up to 9 µs.

**Cause.** Nothing looks between two rounds, and 450 ppm comes to 3.5 µs in one period. The sentence is true only at each exchange.

**Why we see no fix.** A counter whose rate has stepped just after a round reads like a sound one at a later moment, as after [a jump](unannounced-jump-is-synced-and-wrong.md). For any gap between rounds, some step outruns a round trip in it.
[A second reader](../proofs-second-reading.md) accepted that. For a while the manual added the drift since the last round to its promise. A weaker promise is no fix, so the promise stands as it was, and this stays a known issue.

**Test.** `Unseen.AStepOfTheRateCostsLessThanARoundTrip` is expected to fail.
