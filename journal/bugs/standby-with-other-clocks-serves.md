# A standby in another time namespace would have served its own time

**Found by** the tester of the standby, by reading.

**Cause.** The standby took the timescale from the briefing, and read its own shifted clocks. It would also have found the daemon always late, and so always have served.

**Fix.** The briefing now ends with a digest of the daemon's offsets, in a field that was unused there. A standby with other offsets says so in its log, and stays `absent`. A daemon of 0.8.0 sends none, and is not checked.

**Test.** `test_a_standby_with_other_clocks_than_the_daemons_does_not_stand_by` in tests/daemon/test_standby.py.
