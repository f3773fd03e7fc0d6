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

**Fix.** No sleep is shorter than 20 µs, which cured the kills. The throttle stayed at first, since a sleep may make its tick late. But it stops every real-time thread of the core for 50 ms, which is the greater harm.
So each sleep earns seven times its length, and a wait of 45 µs or more sleeps whenever the thread is in debt. Twelve times left it at 96%, since half of so short a sleep counts as running.

| 8 kHz, in two runs | CPU before | after | ticks over 10 µs late before | after |
|---|---|---|---|---|
| 50 µs to spare | 100% | 94% | 1 to 3% | 4 to 10% |
| 60 µs | 97 to 98% | 94% | 5 to 6% | 7% |

**Cost.** Those late ticks, also on machines that have no throttle. A confined thread cannot find out whether there is one.

**The test's limits** follow from this. Half of the time asleep counts, so the throttle's 50 ms take 100 ms of sleep, and a seventh of a second is 143 ms. Its upper limit of 100 ms went with the factor of twelve, which gave 83 ms and was too little. It was then 200 ms for a while, and the range is now 100 to 144.

**Test.** `WakeUps.ALoopWith50UsToSpareSleepsEnoughForTheThrottle` and `AShortWaitTriesThreeSleepsThatAreLongEnoughToBlock`.
