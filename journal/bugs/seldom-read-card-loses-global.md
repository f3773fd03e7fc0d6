# A card that is read only every 2 s loses GLOBAL now and then

**Found by** the tester of the fixes to the time sources.

**How it shows.** chronyd copied a sound card, whose readings reached it every 2 s. `smp_synch` left GLOBAL for 2 to 3 s in 60. Release 0.8.0 kept it, so this came with [the chain](../source-chain.md).

**Cause.** chronyd skips a poll for which it has too few readings, and its last sample is then older than the chain accepts.

**What is left to try.** A longer wait was weighed and lost, since it would keep a false GLOBAL for longer when the readings stop.

**Test.** None yet.
