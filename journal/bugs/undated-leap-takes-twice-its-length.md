# After a leap with no dated marker, SYNCED takes twice the leap

**Found by** the simulator.

**How it showed.** The counter leaps 2 s ahead under an undated marker or none. SYNCED returns after 4 s.
A date on another timescale counts as none. A tester restarted the daemon with another `identity` in a pause, and resumed the guest 20 s ahead under a marker. The clock stood 18.7 s ahead, as with 0.4.0.

**Cause.** The clock leaps with the counter, and is slewed back at half speed.

**A limit,** stated in docs/reference/promises.md. Order needs the leap, so no clock can be SYNCED before the reference has caught up with it: see [unseen-counters.md](../unseen-counters.md). A clock that stood still would halve the wait, but not bound it, and would stop every timer that runs on it. `cotime new-epoch` ends the wait.

**Test.** `Leads.FromALeapUnderAnUndatedMarkerAreGoneWithinThreeSeconds`, in tests/sync/leads_test.cpp, is expected to fail.

**Narrowed by the [ceiling](../ceiling.md).** Any marker now holds the clock at the ceiling, dated or not, so only a leap that has been read is slewed away. `Leads.FromALeapWithNoMarkerAreGoneWithinThreeSeconds` is expected to fail.

**Widened by the observers' [trail](member-reads-below-an-observer.md).** If the marker has no date, a leap also counts if an observer has read it, or if any user has written a false trail. That adds the holdover margin at most, so SYNCED takes up to 60 s by default.
No record of an observer's can be told from a false one, and order comes first. `Order.AFalseTrailCountsOnlyAsFarAsALeapAndTheMargin` holds that limit, and its last check is expected to fail.
