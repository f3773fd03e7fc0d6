# After a plain pause, an own oscillator needed a second to be SYNCED

**Found by** the tester of the clock's files, in [the new rules of entry](../entering-in-time.md). No release had it.

**How it showed.** After a pause of 30 s, 17 of 24 guests took 1.05 s to be SYNCED, where all had needed 0.17 s.

**Cause.** An outage now ends at the first round that asks, and no longer at the first that has a sample. If that round went unanswered, the next counted the whole pause as a wait on a busy host. No margin was ample for that, so the guest served its trial.

**Fix.** A wait counts from the end of the last outage. The other uses of the gap since the last sample are capped, or are meant to include outages.

**Why the simulator missed it.** It judges only the 3 s, and we compared the mean time outside SYNCED, which fell.

**Test.** `AgentMachine.APauseIsNotTakenForABusyHostThoughTheFirstRoundAfterItGoesUnanswered`.
