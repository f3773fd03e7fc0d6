# A slew that had ended kept every guest out of SYNCED

**Found by** the tester of the core. Our [fix for slews](slew-is-served-and-saved.md) had brought it.

**How it showed.** In a slew of 400 ppm, the daemon was stopped, the clock was stepped by 2 s and left steady, and the daemon was started. Guests were then SYNCED for 5% of the time.

**Cause.** The new daemon took over the wider limit. Only a trouble ended that early, and on a new timescale there is no evidence for the reference to contradict.

**Fix.** The measured rate is handed on only within a timescale, as the watch's proof is. It would otherwise also be measured across the step.

**Where else.** A slew can end with no trouble on one timescale too, as in a long outage. So the wider limit also ends whenever the rate is measured to be the usual one.

**Tests.** `test_a_slew_is_forgotten_with_its_timescale`, in tests/daemon/utc/test_slews.py, and `SteeredRate.EvenIfNoTroubleMarksItsEnd`.
