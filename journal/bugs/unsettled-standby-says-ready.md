# A standby that could not vouch for the reference said that it was ready

**Found by** [the reader of the standby's proof](../reviews/standby-proof.md).

**How it showed.** If the daemon died within 200 ms of the standby's learning of a fault, the standby served nobody, as it must. But the tools said `ready`, and named it as serving.

**Cause.** It dated its readiness at each poll, before it had checked the reference.

**Fix.** It does so only if its own proof has settled, or a fault stands for both processes. Otherwise it is `silent`.

**Test.** `ThroughAWholeTroubleKeepAStandbyFromSayingThatItIsReady` in tests/daemon/standby.
