# At a marker after a long drift, 0.4.0's library reads below this one

**Found by** a tester of [the fix for a long drift](marker-after-long-drift-loses-order.md). Neither 0.4.0 nor the code before that fix shows it.

**Promise.** No reading is earlier than one that any process of the guest took before. An upgrade needs no restart of applications.

**How it shows.** With a steep envelope and no daemon, the bound grew to 136 ms, and the clock drifted 99 ms ahead. The agent ran. At `cotime mark`, an application with 0.4.0's library read 56 to 61 ms below one with this library, in one epoch, for 8 to 13 ms.
That happened in 2 runs of 2. It did not with one library, with no drift, or in the one run that paused the guest first.

**Cause.** `held_at` in src/clock/page/terms.cpp stood 100 ms past the agent's last round once the bound was over 100 ms. The older library stands at the date plus the bound. They differed whenever the drift was within 100 ms of the bound.

**Fixed** for a bound of up to 600 ms. That rule now holds only where the tie allows less than the bound, so below that both libraries go by the tie alone. Under an agent of release 0.4.0, whose tie follows any bound, they do so too.
On the programs, with the same drift and the agent killed just before the marker, the two libraries read the same in 2 runs of 2. They were 43 ms apart before.

The rule had hidden another fault. An agent that returned after a long silence carried the old tie along with an allowance of 100 ms, and took 5 s for each further 100 ms to reach the bound's edge. From 100 to 600 ms the tie now goes to the edge at once.
So one exchange that stalls for that long, with no daemon after it, leaves its bound as a lead at the next marker.

**Open** where the tie allows less than the clock may have drifted: with a bound of over 600 ms, or with none and a tie that is over 10 s old. The older library then reads lower once the true drift passes what the tie allows.

| the clock | the tie allows |
|---|---|
| Has a bound, and the agent ran through the outage | 600 ms |
| Has none, and the agent ran through the outage | 100 ms |
| Has a rate that was never measured, or an agent that returned only late in the outage, or got its bound from one stalled exchange | As little as the time from the agent's last round to the date |

The older library stands at the tie's counter, plus the time from the tie to the date. To stand past the true drift, that needs a tie that allows the whole bound, or a false one.

| option | why not |
|---|---|
| Delete the rule | Applications with this library would lose order too, after 100 ms more of drift |
| Let the tie follow any bound, as in 0.4.0 | [The whole bound becomes a lead](marker-throws-the-clock-ahead-by-its-bound.md), which is minutes after a day |
| Slide the tie to 100 ms past each round, where the older library would stand too | Tried, after entries had come to [name their last date](step-back-and-two-markers-lose-order.md). 117 of 2,000 drawn histories with long drifts then lost order with this library alone, where none does now. The tie's time is false, and the agent builds each tie on the last. An entry has no word left for a second, true tie |
| Keep the true tie in the agent's part of the page | Not built. The clock after a lost page goes by the tie in `PATH.last`, and 0.4.0's agent would take over the false one |

**Test.** `Drift.LeavesTheClockAtAMarkerWhereAnEarlierLibraryStands` and `Drift.OfHalfASecondKeepsOrderAtAMarkerThoughTheAgentRanOnlyOnceAtItsEnd`, in tests/clock/page/alarms_test.cpp. `Drift.OfAnySizeLeavesTheClockAtAMarkerWhereAnEarlierLibraryStands` is expected to fail.

**Closed by the ceiling.** No earlier library can read this release's page: see [the upgrade](../ceiling-upgrade.md). What is said above describes the page before it, and the tests that remain no longer have a mark.
