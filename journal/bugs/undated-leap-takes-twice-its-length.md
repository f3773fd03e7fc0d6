# After a leap with no dated marker, SYNCED takes twice the leap

**Found by** the simulator.

**How it showed.** The counter leaps 2 s ahead under an undated marker or none. SYNCED returns after 4 s.
A date on another timescale counts as none. A tester restarted the daemon with another `identity` in a pause, and resumed the guest 20 s ahead under a marker. The clock stood 18.7 s ahead, as with 0.4.0.

**Cause.** The clock leaps with the counter, and is slewed back at half speed.

**A limit,** stated in docs/reference/promises.md. Order needs the leap, so no clock can be SYNCED before the reference has caught up with it: see [unseen-counters.md](../unseen-counters.md). A clock that stood still would halve the wait, but not bound it, and would stop every timer that runs on it. `cotime new-epoch` ends the wait.

**Test.** `Leads.FromALeapUnderAnUndatedMarkerAreGoneWithinThreeSeconds`, in tests/servo/sync/leads_test.cpp, is expected to fail.

**Narrowed by the [ceiling](../ceiling.md).** Any marker now holds the clock at the ceiling, dated or not, so only a leap that has been read is slewed away. `Leads.FromALeapWithNoMarkerAreGoneWithinThreeSeconds` is expected to fail.

**Widened by the observers' [trail](member-reads-below-an-observer.md).** If the marker has no date, a leap also counts if an observer has read it, or if any user has written a false trail. That adds the holdover margin at most, so SYNCED takes up to 60 s by default.
`Order.AFalseTrailCountsOnlyAsFarAsALeapAndTheMargin` holds that limit.

**A false trail is an open bug.** It breaks the 3 s, and a marker's 67 µs. No fix keeps order, as two histories show. In one, agent and daemon stall for 10 s, an observer reads, and an undated marker comes.
In the other, the marker comes at once with a leap of 10 s. A user sees it, and stores the word that the reading would have stored. A member that reads next finds the same counter, page and trails in both, and may wait for nobody.
It must give the observer's time in the first, and so gives it in the second. No later reading may be lower.

| option | why not |
|---|---|
| Disbelieve a trail that was ever ahead of the clock | In the second history it never was. Any user can watch for the marker. An honest trail is ahead after an unannounced jump, and would then lose its order |
| Believe a trail for 1 s at most, unless the agent has died | Time goes back in the first history |
| Let the agent set the clock back once an exchange has shown the lead | Any user could then end an epoch with no consent |
| Undo the trail | The old bug is worse. Time went back in plain use, at any undated marker. This one takes a hostile user, and a counter that leaps past the true time under such a marker, and every bound stays true |

`Order.NorDoesItMakeALeapCountThatNobodyRead` plays the second history, and is expected to fail.
