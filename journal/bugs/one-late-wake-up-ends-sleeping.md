# One late wake-up kept a loop from sleeping

**Found by** the tester of the clients, and as a test that failed once in 111 runs.

**How it showed.** A real-time loop at 8 kHz worked for 45 µs of each 125. After one wait at normal priority it never slept again, and `RLIMIT_RTTIME` ended 40 runs of 40.
`RunningWait.SleepsAgainSoonAfterWakeUpsWereLate` failed for the same reason: two late wake-ups, 50 ms apart, left it 39 sleeps of 400.

**Cause.** A thread that has only spun for 50 ms tries one sleep, and took that single wake-up as its new median. The try itself was made only if the soonest wake-up so far would fit, and that figure could fall only by sleeping.

**Fix.** The soonest wake-up so far is no longer kept. After 50 ms the thread always tries, three times, and the soonest of the three is its median.

We first thought of restarting the median from the soonest wake-up ever. On a machine that really wakes 500 µs late, it would take about 20 late ticks to climb back, every 50 ms.

**Cost.** A thread whose wake-ups really are too late for its waits has three late returns every 50 ms, where it had one or none.
A wait of under 45 µs still never sleeps, since a third of it is less than a sleep costs. The manual now gives that figure.

**Tests.** `WakeUps.OneLateWakeUpDecidesNothing` and `WakeUps.AThreadThatHasOnlyWokenLateStillTriesAgain`, in tests/clock/page/wait_test.cpp.
An older test demanded that a thread which had never woken soon enough should not try again. That is the bug, so the second of these replaces that assertion.

**The test failed again,** with 180 sleeps of 400, and this time it was wrong. It ran on the machine's own timer, and asked for over 200.
A dozen late wake-ups in a row rightly make a thread spin for 50 ms, which is 200 of those waits. `Wait.OnlySpinsFor50MsAfterABurstOfLateWakeUps` shows that.
`Wait.SleepsAgainSoonAfterWakeUpsWereLate` replaces it. It traps the library's `ppoll`, chooses each wake-up's lateness, and asks for all 400.
