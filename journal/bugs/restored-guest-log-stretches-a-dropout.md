# A guest's restored log called SYNCED time bad

**Found by** the tester of the operator's tools.

**How it showed.** A guest's state folder was backed up during a dropout, and restored after a reboot. Once the next dropout was logged, the guest's own audit called all the time since the backup bad.

**Cause.** An open dropout ran on to the next line, unless the tally showed a gap. The tally starts afresh at a boot, and does not count the boot's own lines.

**Fix.** A line that leaves SYNCED while the log's last is outside it also shows that lines are lost. That time is unknown.

**Test.** `GuestHistoryTest.ADropoutWhoseEndIsLostWithABootDoesNotLastUntilTheNext`.
