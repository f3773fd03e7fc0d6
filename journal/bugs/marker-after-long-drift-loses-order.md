# A marker after over 100 ms of drift puts a new handle below an old one

**Found by** a reviewer of [the cap on a marker's lead](marker-throws-the-clock-ahead-by-its-bound.md). Release 0.4.0 does not show it.

**How it shows.** In an outage of hours, the clock drifts over 100 ms ahead, within its honest bound. At a dated marker a new handle reads below what another has read. Each handle keeps its own order.

**Cause.** A marker allows for 100 ms of drift at most.

**Fixed in part,** by three rules.

| rule | what it closes | what it costs |
|---|---|---|
| The tie follows the bound again, as in 0.4.0, but only up to 600 ms | Any drift of up to 700 ms that the agent ran through, even if it then stopped | A marker after 25 minutes of outage or more, on the default envelope, leaves a lead of up to 700 ms. SYNCED then takes up to 1.6 s, where it took 0.11 s |
| A clock that may have drifted by more than its tie allows stands at least 100 ms past the agent's last round | Any drift at all, if the agent ran within 100 ms of the disruption | Nothing. The lead is the true drift plus 100 ms. A loaded library of 0.4.0 does not know this rule, and [reads lower](earlier-library-stands-lower-at-a-marker.md) |
| A disruption no longer carries such a tie forward, as if the drift had been less. A date takes its place. Otherwise it keeps its age, so the second rule goes on | A marker that follows an alarm or another marker. A tester had seen a new handle read 2 ms low at a second dated marker, after a drift of 955 ms | Nothing |

Two other rules were weighed and not built. Letting the clock run on its counter after the marker, up to the whole bound, sets it back at a second marker that follows a leap and a jump back.
Putting the second rule into the tie would serve 0.4.0's library too, but that tie would be false, and four other rules rely on it.

**Open,** with an agent that has been silent for over 100 ms at the marker.

- It ran through a drift of over 700 ms. A clock that has drifted by its whole bound looks just like one that has not, if the counter may have jumped. Order in the first needs the whole bound as a lead in both, and SYNCED then takes twice the bound. So beyond a bound of 1.5 s, order among handles and the 3 s cannot both hold. Between 0.7 and 1.5 s they could, but nothing would be left for a crowded host or a second marker.
- It was silent for a drift of over 100 ms. Release 0.4.0 loses order there too. A guest that was saved for a day looks the same, and would stand ahead by whatever is allowed.

**Also open,** with a running agent, after an alarm that may be a step back, or a second one under a hold. The tie is then still carried forward, and order is lost at a marker if the drift was over 700 ms, or 1.7 s where the step is allowed for.
An old tie cannot show that it has that second already, so alarms would [add up again](alarms-pile-up-a-lead.md). Nor can it show that the reference stood still under a hold.

**Test.** `Drift.*` in tests/clock/page/alarms_test.cpp, and `Terms.KeepOrderThroughLongDriftsWhileTheAgentRuns`. `Drift.OfAnySizeKeepsOrderAtAMarkerThoughTheAgentHasStopped` and `Drift.OfAnySizeKeepsOrderAtAMarkerThatFollowsAnAlarmThatMayBeAStep` are expected to fail.

**Closed by the ceiling.** No member reads below another under any marker, since the clock stands at the [ceiling](../ceiling.md) and needs no date for that. What is said above describes the page before it, and the tests that remain no longer have a mark.
