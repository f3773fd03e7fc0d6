# `audit` said good for one reading after a region was lost at an agent's start

**Found by** a soak of 12 guests with lost files.

**How it showed.** A region was deleted just before its agent was launched. Soon afterwards an idle handle got one reading with no bound, and the host's audit called that moment good.

**Wrong guesses.** A race with the agent's start: 32 aimed runs missed it. Then a handle that follows without the region's markers, which the code did not allow.

**Cause.** The deletion had no part in it. The handle's own record showed that it had been without a bound for 12 s, in an epoch that had long ended. Back then, the guest had lost both its folder and its region while no agent ran.
The handle could follow only when one of its rare readings met a running agent. So this was [the late follower](audit-misses-a-late-follower.md), and that file has the fix and the tests. The alarm lists only the faults of the last 4 s, which misled us.

## The same soak's other alarms

| alarm | cause | now |
|---|---|---|
| A dropout of 0.37 s added 0.05 s to the time outside SYNCED | A page was cut with no agent, within the margin. The total counted from the margin's end, and the log from the last round | Both count from the last round, so the total errs long |
| The widest recent bound left out such a loss | The new agent had no model to take it from | It is unbounded |
| 0.75 s of SYNCED was bad, as `region_deleted` | A cut region takes the report along, so the line starts at the daemon's last look | Unchanged. That is the last moment known to be SYNCED |

On 0.6.0, another seed called calm time bad. A rerun gave two cases. In one, a host's line of 2.3 s was dated 4 s late after its disk was restored: it was copied from an unbounded report, whose times were counted back from the look.
In the other, a guest's restored log ended in an open dropout, which was stretched to the next boot. [Both rules](../no-news.md) had been changed since.
