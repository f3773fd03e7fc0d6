# The roll and the passes first put good time in doubt

**Found by** the tester of the fixes to the audit.

**How it showed.** In four ways, none of which was released. Any restart of the daemon left the host unknown. A clock that was put right lost all the time that it skipped. A step back cost each departed guest its end. And the upgrade kept a guest that 0.6.0 had lost at a power cut.

**Cause.** The daemon's own start changes the folder of regions. A doubt in the old time was counted to the new pass. A guest's last look stayed open after it had left. And 0.6.0 logged no end for such a guest.

**Fix.** The daemon takes the folder's date first. That doubt belongs to no pass. The last look at a guest closes its record. A guest of 0.6.0 with no logged end stays until all that release's records break off.

**Tests.** `test_the_roll_has_no_gap_at_a_restart_of_the_daemon`, `RecordTest.TimeThatAWrongClockSkipsWhenItIsSetRightCameOnlyOnce`, `RecordTest.AStepAfterAGuestHasLeftPutsNoneOfItsTimeInDoubt` and `HostHistoryTest.AGuestOfTheLastReleaseStaysUntilAllRecordsBreakOff`.
