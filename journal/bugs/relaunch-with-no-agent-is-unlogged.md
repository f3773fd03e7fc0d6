# A guest that is launched again at once has no dropout until its next agent runs

**Found by** the tester of the operator's tools, on the programs after 0.4.0.

**The promise.** The host's event log counts every dropout, whatever its cause (docs/reference/promises.md).

**How it showed.** A SYNCED guest was killed, and its region was removed and made again at once, as by `virsh destroy` and `virsh start`. No agent was started. Six seconds later, five after the end of its margin, `cotime events` said "No dropouts." and exited 0. The same happened if the daemon was down during the change. With 2.5 s between the two regions, the log had `guest_stopped`. The line came only with the next agent, as `guest_rebooted`, so a guest that failed to boot never got one.

**Cause.** The daemon looks once a second, and logs a stop if a guest's name has gone. Otherwise it waits for a report from another boot, and a blank region has none.

**Fix.** A guest that was last seen SYNCED, and whose region is blank at two looks in a row, is logged as `guest_stopped` from that last moment. If the same boot comes back, as after a restore, its own account replaces the line.

Two simpler rules were not taken. To log every change of region as a stop would miss the change that no daemon saw. To act on the first blank look would now and then call a region that was just cut short a planned stop, in place of `region_deleted`: such a region reads as blank until the daemon's main thread has refused it.

A launch whose agent reports within about a second is still logged as `guest_rebooted`, which is true of it. A region that is cut short and made whole again unseen is blank too, so it passes for a stop until its agent reports.

**Tests.** `AGuestWhoseNextRegionStaysBlankHasStopped`, `ANewDaemonLogsARelaunchBeforeAnyAgentReports` and `ARegionThatHasJustBeenCutShortIsNoStop`, in tests/storage/events/watch_test.cpp.
