# Any member can stop the guest's clock, or set it far ahead

**Found by** a review of the known limits. It came with the [ceiling](../ceiling.md).

**How it shows.** A member writes a time into `PATH.ceiling`, and every reader stands there with no bound. SYNCED returns after twice the lead, or at `cotime new-epoch`. The tester of the clock's files wrote 40 values, and none made a bound false.

**Fixed at the end of the range.** A time within 7 ms of 2^62 ns could not be mended by `new-epoch --force`. The clock ran past 2^62 between two looks, each look took that for a leap, and each such disruption dropped the evidence that a consent needs.
Refusing high ceilings would only have moved that edge. A clock that comes to the end now stands there, which is no disruption. `test_a_consent_mends_a_ceiling_at_the_end_of_its_range` checks it.

**Open.** A member that read between a leap of the counter and its marker writes the very same word, and the others must not read below it. The counter may have been put right since, so nothing is left to check the word against.
Whoever is promised order must therefore be believed. [Observers](member-reads-below-an-observer.md) get the other side of that choice. A cap on the lead was not built: it breaks members' order at the first honest leap beyond it.

**Test.** `Order.NoMemberCanSetTheOthersClockAhead`, which is expected to fail.
