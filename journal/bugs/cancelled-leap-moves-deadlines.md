# After a step on a leap day, deadlines beyond midnight were 1 s late

**Found by** the tester of the clients.

**How it showed.** After a step of 1 ms, `cotime_from_utc` gave 00:00:00.2 a bound of 2 µs, and was a second off.

**Cause.** A step [makes Linux forget the leap](cancelled-leap-second-is-applied.md). The daemon found that out only at midnight.

**Fix.** A step while a leap is announced flags it as doubtful, across restarts too, and deadlines in UTC beyond it have no bound. Readings and cycles beyond it get a second more, until the daemon has seen whether it came. Dropping the leap would be wrong if the time daemon arms it again.

At first only deadlines heeded the flag, and only a step that a daemon had seen raised it. A second tester showed both. The kernel does not tell whether its leap is still armed, so the boot's first daemon now doubts any that it finds announced.

**Test.** `Leap.BoundsNoDeadlineBeyondItOnceTheClockHasBeenStepped` in tests/daemon/utc/calendar_test.cpp. Also tests/daemon/utc/test_cancelled_leap.py.
