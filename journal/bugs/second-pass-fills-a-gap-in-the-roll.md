# Setting the clock back turned a host's unknown time good

**Found by** reading the code, and then shown on the real programs.

**How it showed.** A guest came, dropped out and left, and a restore took its log. The system clock was then set back. Both commands cleared the whole host for the time of that dropout.

**Cause.** The restore left a gap in the roll. The daemon then called the roll for the same dates again, which filled it. The guests' records tell passes apart, but the roll did not.

**Fix.** Each entry notes the date of the host's boot, which a step changes. A gap between two entries of one pass stays unknown.

**Open,** as a tester of the fix saw, if the step itself lies in the gap. The roll does not show when the first pass ended. Nothing has been built for that. Left to try: take the whole gap, by the time since the boot, for unknown in both passes.

**Tests.** `Roll.ASecondPassFillsNoGapInTheFirst`. `Roll.NorOneThatSpansTheStep` is expected to fail.

The lead came from seed 101 of tests/events/test_all_clear.py, which fails for another reason. Its stand-in for a step leaves the dates of files behind, so after a step ahead the folder of regions seems to have been unchanged for 2 or 4 s longer than it was.
