# A reboot stretches an old `guest_stopped` over the time since the VM's return

**Found by** the tester of the operator's tools, with an emulated VM that moved between two hosts under random faults.

**How it showed.** A VM was moved to another host, was marked there three times, and came back 6 s after it had left. Later it was rebooted from inside. Its first host then listed a `guest_stopped` of 36 s, also for periods that `cotime audit` called good. Before the reboot, that line's length was unknown. With one marker in place of three, the guest's own account replaced the line.

**Cause.** When a guest is SYNCED, `Ledger::end_what_is_open` leaves alone each open line of the same boot with a lower number, since the agent's report should replace it. But a report holds only the last four dropouts, so the line stays open. The next boot ends it, with a length that reaches to that boot's first SYNCED.

**Fix.** A guest that is SYNCED ends each open line that its report no longer holds. A stop ends at that look, and any other dropout by the start of the report's oldest.
That alone would stretch a stop which 0.8.0 has left open up to the day of the upgrade. So a reader also ends each stop where the record first has the guest SYNCED again. This mends the lines that 0.8.0 has stretched already, and those whose guest came back for too short a stay for the daemon to see.

**Tests.** `AStopEndsAtTheGuestsReturnHoweverManyDropoutsItHadElsewhere` and the test after it in tests/storage/events/watch_test.cpp, `AStopThatWasLoggedAsTooLongEndsWhereTheRecordHasTheGuestBack` in host_history_test.cpp, and `DrawnMoves.*`.
