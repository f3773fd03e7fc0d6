# A slow exchange can end a cycle's trust sooner than it had said

**Open,** and not traced. **Found by** the tester of long runs.

**How it shows.** A cycle allowed 300 ns, and its guest's agent was restarted just after a recovery. With slow exchanges, its ticks turned UNTRUSTED before the time that `cotime_cycle_trusted_until` had given, in 6 restarts of 48. With quick exchanges or none, that never happened. [The review](../reviews/soak.md) has the figures.

**Cause, by reading.** The answer holds if an outage begins at once. A new exchange may publish a wider bound, which was up to 641 ns here. The agent keeps only the end of SYNCED, and knows of no cycle's narrower limit.

**What to do.** Ask again at each tick, and treat UNTRUSTED as possible at any tick.

**Test.** None yet.
