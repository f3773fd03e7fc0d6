# After a way back and a second upgrade, the host logs a dropout that never was

**Found by** the tester of marking and monitoring, on the programs after 0.4.0.

**How it showed.** The daemon went back to 0.4.0, a guest rebooted, and the daemon was upgraded again. The log then had the reboot twice: with its true 1 s, and with 12.3 s, the whole time for which 0.4.0 had run. With no way back it had it once.

**Cause.** A daemon of 0.4.0 leaves `last-seen` alone. The next one takes that file for news, and `IncidentWatch::presume` adds a repeat although the log already has that incident with its end.

**Fix.** An entry of the roll call is dropped if the log already has its next dropout, with an end.

That left guests whose next dropout was not among the log's last 16, or not in it at all. Their stop or reboot was dated back to the day of going back.
So the roll call also names the inode of the file `timescale`, which each daemon of any release makes afresh. A daemon that finds another one there clears the roll.
That [brought a bug of its own](killed-start-clears-the-roll-call.md).

**Tests.** `test_a_reboot_that_an_earlier_release_logged_is_not_logged_again`, in tests/tools/cli/test_gaps_in_the_record.py.
The check of the inode and its test have gone, with the rest of the way back to 0.4.0. A daemon of 0.5.0 keeps the roll itself.
