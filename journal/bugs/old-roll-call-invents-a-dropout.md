# After a way back and a second upgrade, the host logs a dropout that never was

**Found by** the tester of marking and monitoring, on the programs after 0.4.0.

**How it showed.** The daemon went back to 0.4.0, a guest rebooted, and the daemon was upgraded again. The log then had the reboot twice: with its true 1 s, and with 12.3 s, the whole time for which 0.4.0 had run. With no way back it had it once.

**Cause.** A daemon of 0.4.0 leaves `last-seen` alone. The next one takes that file for news, and `IncidentWatch::presume` adds a repeat although the log already has that incident with its end.

**Fix.** An entry of the roll call is dropped if the log already has its next dropout, with an end.

**Test.** `test_a_reboot_that_an_earlier_release_logged_is_not_logged_again`, in tests/cli/test_gaps_in_the_record.py.
