# Translations are wrong for up to 20 ms after the host's system clock steps

**Found by** the design of translations.

**How it shows.** A reading that is translated between a step and the daemon's next look has the old offset, with a narrow bound. The same reading translates as unbounded once the daemon has looked, or 20 ms have passed.

**Cause.** Linux tells of a step only afterwards.

**Why no fix is possible.** Take two histories that are equal until a step, which only one has. Until something on the host has run and written to the region, the guest's memory is the same in both. So it gives both one answer, and no finite bound covers a step of any size. A quicker look would shorten the time, but not end it.

**What shortened it.** 0.8.0 only polled, every 7.8 ms. Now a thread waits on a timer that the kernel cancels at a step, and takes a sample at once. [Performance](../../docs/performance.md#a-step-of-the-hosts-system-clock) has the figures.
The thread has no real-time priority. With no extra weight, on cores that builds kept busy, the slowest 1% of 1,000 steps took 3.7 to 4.8 ms. The polling stays, since a change of the TAI offset cancels no timer.

**Test.** `test_a_step_is_seen_long_before_the_next_sample` in tests/daemon/utc/test_steps.py. `Step.LeavesNoWrongTranslationBeforeTheNextLook` in tests/daemon/utc/calendar_test.cpp, expected to fail. It also holds the product to the 20 ms.
