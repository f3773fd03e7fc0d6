# Under `cotime run`, a loop with little to spare wakes microseconds late

**Found by** the developer who rebuilt `cotime run`, as a remainder of that work.

**How it shows.** With under 150 µs free in each period, it is in phase but as late as the kernel wakes it. That is over 50 µs at normal priority.

**Cause.** It sleeps and does not spin, [so that the threads below it run](run-fast-thread-starves-others.md).

**Open.** To be exact, it must wake before its tick by its worst wake-up, which is most of such a period. It could spin where no other thread wants its core, but we have not tried to detect that.

**Test.** `test_a_loop_with_little_to_spare_is_on_time`, in tests/run/test_open_bugs.py, is expected to fail.
