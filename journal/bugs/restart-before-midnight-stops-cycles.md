# A restart in a day's last second stopped every cycle on TAI

**Found by** the tester of the time sources.

**How it showed.** A restart that cost 39 ms at noon cost 999 ms at midnight, on 14 March.

**Cause.** A new daemon waited out the last second of every day, [in case it came twice](restart-in-a-leap-second.md).

**Fix.** It waits only if the kernel has a leap flag up, is in a leap's state, or hides its state at a month's end. The calendar alone would not do, since Linux leaps at any midnight that it is told to.

**Test.** `KernelReport.ADaemonWaitsOutADaysLastSecondOnlyIfThatMayComeTwice` in tests/daemon/utc/calendar_test.cpp.
