# With a short margin, the rescuers of 24 idle guests made them drop out

**Found by** the tester of the core. No release had this bug, which came with [the fix for short margins](rescuer-is-too-slow-for-a-short-margin.md).

**How it showed.** 24 idle guests shared three cores, with a steering limit of 20 ppm and so a margin of 20 ms. They were SYNCED for 17 to 56% of the time, with no fault and no controller.

**Cause.** Each rescuer woke at priority 99 in every round, just as its neighbours were in theirs, and lent a priority for any delay of a millisecond or two.
The daemon's responders were real-time throughout and at the limit of their share, but that was an effect.

| runs of 4 s | SYNCED, % |
|---|---|
| no change | 47, 52 |
| a raised responder rests half as long; a quarter as long | 41, 61; 45, 51 |
| the loan ends sooner | 21, 29, 7 |
| the rescuer looks as often, and does not lend the least priority | 48, 92, 78 |
| **it lets a round be 10 ms late** | 100, 100, 100 |

**Fix.** The slack is at least 1 ms for each guest of the host, up to half of the margin. That limit is itself between 10 and 40 ms.

**Test.** `RescuersSlack.GrowsInACrowdAsFarAsTheMarginAllows`. A live test could not tell these dropouts from those that a stall of the machine causes.

**Cost.** In a crowd, [somewhat longer margins lapse](shortest-margins-wait-for-a-gap.md) beside a controller that never yields.
