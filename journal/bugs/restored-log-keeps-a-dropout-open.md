# A restored log of the host kept a dropout open

**Found by** the tester of the operator's tools.

**How it showed.** A backup was taken while an agent was down, and restored after the guest had recovered. `cotime events --state` said that the dropout went on, and its true cause and length were lost when the guest left.

**Cause.** After a change of the log, the daemon said again that the guest was SYNCED, but not how its dropouts had ended.

**Fix.** It tells all that the report shows, as a new daemon does. What the log already has is not written twice.

**Tests.** `WatchTest.ARestoredLogIsToldAgainHowItsOpenDropoutEnded`. `test_a_period_whose_lines_are_missing_is_not_called_quiet` expected a gap where the host's log is now whole again. It checks that line, and then loses more dropouts than a report holds.
