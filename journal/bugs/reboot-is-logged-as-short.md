# The host logs a reboot as lasting a second, however long the guest had no clock

**Found by** the tester of marking and monitoring, on the programs after 0.4.0.

**How it showed.** A guest on default settings rebooted and kept its region. It had no clock for 10 s, and `cotime events` gave `guest_rebooted` with 1.0 s. With an own oscillator the line had 9.05 s.
docs/reference/cli.md says that a line starts at the last moment known to be SYNCED.

**Cause.** `IncidentWatch::observe` moves `last_synced_` on at each look while `may_be_synced()` holds. That is only an upper limit, and lasts for the whole margin of a silent agent. So the line starts at the last look before the new agent reports.

**Fix.** The line starts at the last report, not at the last look. If the daemon is restarted during the reboot too, it starts at that daemon's last look, since the roll call has one date for all.

**Test.** `test_the_line_for_a_reboot_covers_the_time_without_a_clock`, in tests/tools/cli/test_gaps_in_the_record.py.
