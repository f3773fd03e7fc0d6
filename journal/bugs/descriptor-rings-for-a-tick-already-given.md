# A cycle's descriptor rang for a tick that had been given already

**Found by** [the check before the release](../reviews/release-check.md), in 5 ticks of one run with 24 busy guests on 4 cores.

**How it showed.** The descriptor was readable almost a period before the next tick, so `cotime_cycle_wait` held up the event loop for 5 to 18 ms. No tick was early or wrong.

**A wrong guess.** All five cycles were on UTC, so we suspected the translation. But the check's loop takes three of every four trusted ticks on UTC, and the timescale plays no part.
The clue was in the tick before. Each time, it had been called for before its deadline, and yet had missed one tick:

| period | the call before, ahead of its deadline by | that call had missed | the next call waited for |
|---|---|---|---|
| 5.03 ms | 10 µs | 1 | 5.01 ms |
| 9.84 ms | 13 µs | 1 | 9.19 ms |
| 5.28 ms | 295 µs | 1 | 4.73 ms |
| 10.10 ms | 5.3 ms | 1 | 9.20 ms |
| 19.16 ms | 17.2 ms | 1 | 17.71 ms |

**Cause.** A wait sets the timer for the following tick before it claims its own, so that no system call comes between the tick and the caller. The claim then takes a fresh reading, and gives the newest tick.
If the next deadline passed in between, it gave the very tick for which the timer was set. That took a thread that lost its CPU there, or just one that came almost a period late.

The timer could part from the schedule in one more way, which we found by reading. After an untrusted spell it rings once a period. If a backup thread then started the schedule again, nobody set the timer, and the loop was woken up to a period from its tick.

**Fix.** Whoever moves the schedule, under the hold, sees that the timer is set by it. The setting beforehand is now only a guess, which saves the system call when it is right.

| option | outcome |
|---|---|
| Set the timer only after the claim | Not tried. Every tick would pay for a system call before it reached the caller |
| Give up a claim that was not foreseen, and go round again | Not tried. With a period shorter than the system call, no wait would end |
| Set it again after such a claim, and judge the tick by a new reading | Chosen. Without that reading, a tick could say ON_TIME though the system call had made it late |

**What is left.** A loop whose tick another thread takes first waits for the next one, as any waiter does.
The timer was at first set by a span, so a thread that lost its CPU just before that call made it ring late. It now gets an absolute time, as `RingsInTimeThoughTheThreadLostItsCpuAsItSetTheTimer` shows.

**Tests.** `CycleInALoop.DoesNotRingForATickThatCameDueWithinTheLastWait`, `CountsTheTimeThatSettingTheTimerAgainTakes` and `RingsForTheFirstTickOfAScheduleThatABackupStartedAgain`, in tests/clock/page/cycle_test.cpp.
The first two move the counter from within `timerfd_settime`. All three failed before the fix.
