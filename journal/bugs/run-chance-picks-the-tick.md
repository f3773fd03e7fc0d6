# With `--relative-sleeps`, chance decided which of two sleeps was the tick

**Found by** the tester of applications.

**How it showed.** A loop raised an output and lowered it 300 µs later, each with `sleep_until`. If its first pass was slow, the falling edge was put on the tick. Two guests then fired 300 µs apart, and both reported every tick on time.

**Cause.** The first sleep that came after the period had been confirmed became the tick. `sleep_until` makes no call for a deadline that has passed, so one slow pass shifted that count.

**Fix.** The deadline after the longest gap is the tick. See [the decision](../which-sleep-is-the-tick.md).

**Cost.** A pulse that takes over half of the period now has its end on the tick.

**Test.** `TickChoice.OfRelativeSleepsIsTheOneAfterTheLongestGapWhicheverPassIsSlow`, and the drawn programs.
