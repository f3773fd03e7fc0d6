# What no reader can know about its counter

**Superseded in part** by [the ceiling](ceiling.md). The first proof holds for every reader. The others assume that readers write nothing, which is no longer so of members.

A reading is a function of what the reader sees: the page, the region, the counter, and that handle's own past. Readers write nothing that others see.
That is what keeps one application from corrupting or stalling another's clock, and what lets it read from a read-only mount. The guest's other clocks run on the same counter.

So if two histories show a new handle the same things, it gives the same answer in both. Each proof below is such a pair.

## An unannounced jump is SYNCED and wrong

In one history the counter runs true for 2 ms after a round. In the other it runs for 1 ms, and jumps 1 ms ahead with no marker. The host's published time is only a lower limit, up to 10 ms old, so it can be the same in both.
The first must be SYNCED, or no reading between two rounds ever could be. So the second is SYNCED, and 1 ms wrong. Only an exchange within each read would tell them apart, and then no guest could ride out any outage.
A short freeze and a change of rate go the same way.

## A jump back without a date breaks order between handles

In one history the counter stops at c, and a marker without a date comes, or none. In the other it runs on to c + d, an application reads, and it is set back to c under the same marker. The agent and the daemon are silent in both.
A new handle must read at least T(c + d) in the second, for any d. No one answer does that. A marker that is written over, and a date on another timescale, tell it no more.

A running daemon's time h limits d, but not to zero. The last reading may have been its bound b above the truth. A reading that is within b of h shows no fault, so it must be given as it is, and may be b below.
So a jump from one edge of the bound to the other cannot be seen, and dips by 2b. A lift that went higher than h - 2b would itself be undone when the counter climbed back into the bound.

## A leap without a date must be followed

In one history the agent and the daemon are silent for d, applications read on, and a marker without a date comes. In the other the counter leaps d ahead under that marker. Order in the first needs a reading of T(c + d), so the second has one too.
No reading may then be lower, so none is within 1 µs until the reference has gained d. For d over 3 s, order and the 3 s cannot both hold. We keep order.

## A pause without a date counts twice

The agent sees an undated marker, and that the counter has gained d since its last round. It publishes at counter c. A marker dated D = T(c) then comes, with the counter still at c.

- In one history d was a pause, and the second marker came at once. The clock is right.
- In the other d was a leap. The agent then stopped for d, applications read on to T(c) + d, and the counter was set back under the second marker. Its date is the same.

Order in the second needs a reading of D + d, so the first has one too. Any word from the host between the two markers tells them apart, and the tie takes it. So this needs an outage of the daemon.

## A rate that was never measured

One round proves the rate to 1%. After t with no daemon, a counter that is 1% fast has shown 1.01 t. If it is then set back under a dated marker, it looks like one that ran true. So both must stand at 1.01 t.
The allowance stops at 100 ms, or a guest that was saved for a day would stand 14 minutes ahead. A counter that has gained more than that loses order.
