# A change of settings under `tai` calls right readings wrong

**Found by** the tester of the core.

**How it showed.** The daemon is restarted with another `reference` than `tai`, or with another `identity`. No clock is set, and none of 12,000 readings was outside its bound. Yet each guest logged `found_wrong` from its last exchange to the new daemon's start.

**Cause.** The end of a timescale on a reference that can be set was always taken for a step.

**Fix.** The new daemon compares `CLOCK_TAI` with the last one's record. The kernel steers it and `CLOCK_BOOTTIME` alike, so any step shows. With none, guests get a warning in place of the alarm, as they do on leaving `monotonic`.

**Where else.** A PTP device has no such exact witness, and the new daemon may not be able to open it. So leaving one still counts as a step, as does leaving `tai` for another time namespace.

**Test.** `test_a_change_of_reference_blames_tai_only_if_that_has_stepped`.
