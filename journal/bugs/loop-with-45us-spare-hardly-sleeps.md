# A loop with the spare time that the manual asks for hardly sleeps, and `RLIMIT_RTTIME` can end it

**Found by** the tester of the library, on the fix of [a late wake-up](one-late-wake-up-ends-sleeping.md).
The manual says that a loop at up to 8 kHz which leaves itself 45 µs keeps within `RLIMIT_RTTIME` and the real-time throttle.

**How it shows.** A `SCHED_FIFO` loop at 8 kHz ran for 2 s in a VM, with RealtimeKit's limit of 200 ms.

| spare time | CPU used | killed |
|---|---|---|
| 100 µs | 67 to 75% | 0 of 6 |
| 80 µs | 89 to 98% | 0 of 6 |
| 60 µs | 99% or more | 0 of 6 |
| 50 µs | 99.8% | 4 of 6 |
| 47 µs | 99.9% | 3 of 6 |

The kernel's default throttle stops a thread that uses over 95%, for 50 ms of each second. That machine had it turned off, so only the share was measured.

**Cause.** A wait that is shorter than one and a half usual wake-ups plus 15 µs sleeps only for its three tries in 50 ms, which is about 0.1% of the time.
Those tries ask for 10 to 13 µs. In a VM so short a timer can expire before the thread has left the CPU: of 100 calls of `ppoll`, none blocked at 10 µs, 13 at 13 µs, and all at 19 µs. The kernel then does not count it as a sleep, but `WakeUps` does.

**Open in part.** No sleep is now shorter than 20 µs, which cures the kills. The throttle remains: to be off the CPU for 5% of the time in sleeps of 20 µs plus a wake-up of 25, an 8 kHz loop must sleep in one period of seven.
With 50 µs to spare, about half of those ticks would be late, also on machines that have no throttle. The library cannot see whether there is one, since a confined thread may not open /proc. So it keeps the ticks on time, and the manual gives the true figure.

**Test.** `WakeUps.ALoopWith50UsToSpareSleepsEnoughForTheThrottle`, in tests/clock/wait_test.cpp, is expected to fail. `AShortWaitTriesThreeSleepsThatAreLongEnoughToBlock` shows the fix.
