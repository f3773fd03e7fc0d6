# Conversions and translations went on using a lost page or region

**Found by** the testers of the clients, of the connectors and of the record.

**How it showed.** A logger converted and translated a sampler's data with a handle of its own. After the page was deleted, none of 2,000 stamps was SYNCED. After the region was lost, 999 of 1,000 readings translated 500 ms wrong with a bound of 8 µs, once the system clock had stepped.
Even on the sampler's own handle, a deleted page gave the last 2 s of stamps one wrong time, and a cut page took their bound.

**Cause.** Only a read followed a new page. A translation never looked at the region's signal. And a handover copied the history from the old page, which a cut had turned to zeros.

**Fix.** Each translation makes a read first, and a conversion does so when a stamp's entry is not on its page. A steering limit predicts nothing while the region is void or held, or has no host's time. The agent keeps the history in its own memory too.
That costs one read for each call or batch, and 512 KiB in the agent.

**Tests.** `Damage.AHandleThatOnlyConvertsFollowsANewPage`, `Damage.EarlierStampsKeepTheirBoundThroughALostPage`, `Api.AHandleThatOnlyTranslatesFollowsANewRegion` and `Api.ASteeringLimitBoundsNoDeadlineWhileTheRegionHasNoHostsTime`.
