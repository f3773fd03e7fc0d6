# The widest recent bound left out the readings on a lost folder

**Found by** the soak of recorded histories, in each of four runs with lost files.

**How it showed.** The clock's folder was deleted while the agent was down. An application had no bound until it followed. A second later, the metrics gave some 150 ns as the widest recent bound.

**Cause.** The next agent counts from scratch, as at a boot, and leaves out all before its first SYNCED.

**Fix.** If handles may be left on earlier files, that time counts as unbounded. The audit goes by the same doubt. No alert fires on an unbounded value.

**Where else.** A handover under a running agent already counted so. The soaks' wrong causes were of two other kinds. `found_wrong` followed a jump whose marker had been cut away with its region, which is what such a jump looks like. `guest_stopped` and `region_deleted` followed a region that was deleted with the agent down.

**Test.** `StatisticsTest.ABootCountsTowardsTheWidestBoundOnlyIfOldHandlesMayBeLeft`.

**A bound that is found wrong** was left out too, as [a later soak](../reviews/soak.md#the-traces) showed. The old model loses its bound at once, and readers have none until the next takes over. The statistics saw only the two models.
A wrong stretch now counts as unbounded. `StatisticsTest.TheWidestBoundIsOpenAfterABoundWasFoundWrongAndTakenBack` checks it.
