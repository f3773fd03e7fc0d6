# After a step back of the reference, an undated marker undoes a dated one

**Found by** the fixer of [late alarms](late-seen-alarm-leaves-a-lead.md), in drawn histories with setbacks, and then on the programs after 0.4.0. Release 0.4.0 did not show it in one run, since it drops its tie at an alarm.

**Promise.** Until the agent publishes again, no later marker lowers a reading.

**How it showed.** A preloaded stand-in for `CLOCK_TAI` stepped back by 0.8 s. The agent saw the alarm, and was killed 0.1 s after the step. The guest was marked. The sleep hook then ran `pre`, and the guest was marked again, which under a hold has no date.
The counter never jumped. A new handle read 0.66 to 0.68 s below what another had read between the markers, in three runs of three. After a step of 1 ms there was no fall.

**Cause.** The alarm's allowance makes the first marker hold the clock up to 1 s ahead. Under the second, src/clock/page/terms.cpp kept the earlier date only if it was later than the tie, and otherwise took it for one that the agent has dealt with.
After a step back, a new date can be earlier than the tie. The clock then went back to the counter.

The same test also failed the other way. An exchange after the step puts the tie below a date that the agent has dealt with, and an undated marker then brought that date back.
On the programs the guest was marked, the reference stepped back by 0.9 s, and agent and daemon were killed 0.65 s later. After 3 s came the hook and a marker, and a new handle read 2.3 s low, in two runs of two.
The drawn histories had met this, but they required only that the daemon's account add no disorder.

**Fix.** Old and new dates are told apart by name. A date is its own name. A marker with no date leaves the last one in place of its time, which nobody read. The entry keeps 24 bits of that name in what was padding.
If the two agree, the date is old. If not, it is new. Where that does not tell, and the date is within a step of the tie, the clock is no lower than the date or the counter puts it.
Neither case falls on the programs now, in two runs each. The first fell by 0.27 to 0.30 s just before, on the same script.

| rule | drawn histories out of order, of 20,000 with setbacks |
|---|---|
| Before | About 40 |
| A date within the allowance holds the clock there, unless just one marker has come | 82. The region drops dates of a timescale that it has left, so the hold ended too soon |
| The same on the followed timescale only, and an old date is known by the entry's own marker | 2 or 3. The entry's marker may be a later, undated one. A leap under the new date also came out |
| The entry names the date | 1 or 2, nearly all from [a step with no alarm](second-step-in-a-hold-down-has-no-alarm.md) |

Without such steps, two faults were left. A date that equalled the tie stood 4 ns above one that was earlier. And a date on a new timescale made an old one on the tie's pass for new. Both are fixed, and the histories now require order.

**The first name was the marker's random value,** which an undated marker of 0.4.0 erases. The tester of this fix showed on the programs what that cost, with no step at all. After a dated marker and a hold, one such marker put the clock at the allowance, and the next set it back by 154 ms.
A leap under a dated marker also came out at such a marker. But 0.4.0 does keep the last date, so with that as the name, neither happens.

**Cost.** Two dates agree in those bits once in 16 million times, and a new date then passes for old under an undated marker.

**Open** with an agent that does not publish between the markers:

- A program of 0.4.0 raises an undated marker after another. That erases the last date, on any reference, and a clock that stood at it goes back to the counter.
- The reference can step, and the host has left the tie's timescale. A leap under a dated marker then comes out at the undated one, and a further date takes it back. 0.4.0's library does that at any undated marker, and ours did not before this fix.
- The entry has no true name, since the agent is 0.4.0's or has made its page since the step. An old date then passes for new after a step back, as before.
- The region keeps only the highest earlier date. So after a step back, an undated marker may put the clock at a higher date than the next dated one does. That is by reading alone.

No rule can do better with no name, since the region and the entry are then the same whether the date is old or new.

**Test.** `Alarms.*UndatedMarker*` in tests/clock/page/alarms_test.cpp, and `Terms.KeepOrderThroughSetbacks*`. `Alarms.ASecondUndatedMarkerOfAnEarlierReleaseLeavesADateInForce` is expected to fail.

**Closed by the ceiling.** No member reads below another under any marker, since the clock stands at the [ceiling](../ceiling.md) and needs no date for that. What is said above describes the page before it, and the tests that remain no longer have a mark.
