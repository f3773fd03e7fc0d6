# Under `cotime run`, a busy loop of half `--period` can keep uneven periods

**Open,** and not traced. **Found by** the test of drawn programs, in 2 of 2,000.

**How it shows.** A loop of 500 µs is 70 to 82% busy, makes no call for a deadline that has passed, and starts afresh after a stall. Long after the last fault its periods are 90 to 150 µs out, while the report has it on the schedule.

**Cause.** It looks like [a fixed bug](run-busy-loop-fires-two-at-once.md), in which a delay left no room for the work.

**What to do.** Give the loop's own period as `--period`, and check the report's count of late ticks.

**Test.** None yet. `RUN_SEEDS="200581 1" build/tests/run_test --gtest_filter='Drawn*'` shows it, and so does 201258.
