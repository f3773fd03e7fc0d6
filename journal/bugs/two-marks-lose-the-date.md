# Two marks at once left a marker with no date

**Found by** the tester of the core.

**How it showed.** Two commands for one paused guest both exited 0, and its jump of 4 s showed. It took 3 and 65 tries.

**Cause.** The slower process stored its date last, under a marker that was no longer the signal's. It then took being overtaken for success.

**Fix.** Commands, the libvirt hook and the daemon take turns by `turn.lock`, with a limited wait. A process that is overtaken all the same, as by an earlier release, raises its marker again. `mark` exits 1 if its marker has no date, or if it had to go on without the lock.

**Tests.** `Marking.AMarkerThatIsOvertakenIsRaisedAgain`, in tests/protocol/transport/marking_test.cpp. `test_marks_take_turns_and_one_that_is_stuck_stops_no_other` and `test_a_marker_without_a_date_is_a_failure`, in tests/daemon/test_marking.py.
