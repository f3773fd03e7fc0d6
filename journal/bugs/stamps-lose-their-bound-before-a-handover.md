# Young stamps lose their bound between a cut of the page and the handover

**Found by** the second tester of the core, in a soak of the real programs.

**Promise.** A stamp from before a disruption keeps its bound, if it is converted within 2 s (docs/library.md).

**How it showed.** A stamp was taken while SYNCED. After 0.3 s the page was cut short, with the agent running. Converted at once, the stamp was unbounded, in 2 of 2 runs. A second later it had a bound of about 80 ns again.
With the page deleted instead, it had its bound both times. In the soak, one batch lost 181 bounds this way. Batches also lost them after a page was lost while no agent ran.

**Cause.** After a cut, the history is only in the agent's memory until it has made the next page. With no agent, nobody carries it over. This is what is left of [calls-stay-on-a-lost-page.md](calls-stay-on-a-lost-page.md).

**Suggested fix.** Keep the history in `PATH.last` too, and convert from there, or from the handle's earlier mapping, if the page does not hold a stamp's entry.

**Test.** `Order.AStampKeepsItsBoundBetweenACutAndTheHandover`.

**Weighed.** A stamp could carry its own bound. But its four words are taken, in a layout that 0.4.0 reads, and it could not then learn that its stretch was found wrong. The suggested fix is left to try.

Open.
