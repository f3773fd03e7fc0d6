# Some timed waits were not translated, and one was that should not be

**Found by** the tester of unchanged programs and the library.

**How it showed.** Under `cotime run`, a wait of 50 ms on a futex with priority took 650 ms. A budget of 2 s of CPU time became 1.44 s.

**Cause.** `syscall()` knew one futex operation. Timers took any time that was not decades off for a monotonic one.

**Fix.** It knows the others with an absolute deadline, and the calls for sleeps, timers and the time. A timer's clock is found by a probe. Deadlines in the rings of `io_uring` stay out of reach.

**Cost.** Setting a timer to an absolute time takes two more system calls.

**Test.** tests/library/run/other_waits.cpp.
