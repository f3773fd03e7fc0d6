# A large step of the rate takes readings further than a round trip from their bound

**Found by** the tester of the core. **The manual's sentence was false,** and now gives the true limit.

**How it shows.** The manual said that while exchanges come, a broken envelope leaves a reading outside its bound by less than a round trip. With round trips of 90 to 200 ns, a step of 100 ppm gave 0.6 µs, and one of 450 ppm up to 9 µs.

**Cause.** Nothing looks between two rounds, and 450 ppm comes to 3.5 µs in one period. The sentence is true only at each exchange.

**Why we see no fix.** A counter whose rate has stepped just after a round reads like a sound one at a later moment, as after [a jump](unannounced-jump-is-synced-and-wrong.md). For any gap between rounds, some step outruns a round trip in it.
[A second reader](../reviews/proofs-second-reading.md) accepted that. For a while the manual kept the false sentence, since a weaker promise is no fix. But that sentence is no promise: it says what happens once an assumption has failed, and no design can make it true.

**The limit.** An exchange that fits the proof shows the truth to be within a round trip of it, and one that does not ends SYNCED. From then on the counter adds its change of rate for as long as no exchange comes.
So a reading is outside its bound by less than a round trip, plus the change times the time since the last exchange. The manual now says that.

**Test.** `Unseen.AStepOfTheRateCostsLessThanARoundTripPlusItsDriftSinceTheLastRound` asserts it just before each round, for steps of 3 to 450 ppm.
