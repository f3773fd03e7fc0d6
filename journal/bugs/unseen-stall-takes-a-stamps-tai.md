# A stall of the host's own hypervisor can take a stamp's TAI for good

**Found by** [the reader of the standby's proof](../reviews/standby-proof.md), in stepped histories. **Open.**

**How it shows.** The host is itself a VM, and one of its vCPUs stalls while a responder writes a translation. Stamps from around that moment lose their bound on UTC and TAI in one guest, also in hindsight. That was so at 2 and 14 of 522 places, for stalls of 30 and 38 ms.

**Cause.** The kernel restarts a copy that it has interrupted, but cannot see such a stall. So one stale word lands after the standby has moved on. It tears the page's present copy, whose segment then never reaches the history.

**What is left to try.** A swap of each word would mend it, at a locked instruction for each of 31 words, each guest and each tick. Nothing was built.

**Test.** `ThatTheKernelCannotSeeCostNoStampItsTai` in tests/daemon/standby is expected to fail. `ThatTheKernelCannotSeeHideNoStepOfTheSystemClock` holds that no bound is false.
