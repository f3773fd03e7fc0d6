# A dead agent's dropout stayed planned if the guest then rebooted

**Found by** [the independent check of 0.8.0](../reviews/independent-check-of-0.8.0.md#a-dropout-that-stays-planned). **Fixed.**

**How it showed.** A guest was marked while its agent was dead, and had no bound for 5 s. It rebooted 0.4 s after the agent's return. The host's log called all of that a planned `marker`.

**Cause.** The daemon presumes a `marker`, and waits for the agent's account to replace it. It reads the report once a second, and the reboot took the report along.

**Fix.** If a new boot ends a `marker` that has lasted over 3 s, the line gets the cause `guest_rebooted`, which is not planned. The host still cannot say whether the agent was dead or the VM was paused. But no marker announces a reboot, so the dropout was not the planned one in either case.
A revert to a snapshot of an earlier boot stays planned, since that boot's first SYNCED lies before the marker.

| option that lost, on paper | why |
|---|---|
| Read a new agent's report at once | It only shortens the window, and does nothing for a guest that reboots with its agent still dead |
| Keep the report over a reboot | Likewise, and the region has no room for a second report |

**Tests.** `AMarkerDoesNotExcuseAllTheTimeUntilTheNextBoot` and the test after it, in tests/storage/events/watch_test.cpp.
