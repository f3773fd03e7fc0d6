# The daemon's turns can make Linux stop a controller that takes over 90% of its core

**Found by** the benchmark, and traced in [what holds a controller up](../hold-ups.md). **Open.**

**How it shows.** Two cores each have a 1 kHz controller, a busy normal task and three guests. The controllers never rest at the same moment.

| each controller takes | stops of 50 ms in 4 s, without cotime | with it |
|---|---|---|
| 85%, on three cores, at 100 Hz, 1 kHz and 8 kHz | 0 | 0, also beside a guest that floods |
| 90%, on three cores | 0 | 0, likewise |
| 92% | 0 | 1 |
| 93% | 0 | 3 |

Each figure is of one run. In all of them, every guest was SYNCED within 1.9 s of a marker.

**Cause.** Linux stops real-time tasks when normal ones have had under 5% of a core in a second. To meet its guests the daemon must take real-time turns, which use about 3% of each core, and those count against the 5%.

**What was tried.** Fewer calls, and longer ones, [cost dropouts and more hold-ups](../hold-ups.md#what-lost). With no turns at all, [such guests are not served](daemon-with-no-priority-misses-its-guests.md). The manual asks for 85% at most.

**A fix is built, and not yet kept:** `experiments/real_time_responders/allowance.patch`. A raised responder measures once a second what share of its core the controllers leave, and pays for its CPU time out of what is over 6%.

| each controller takes | runs of 15 s | stops with the patch |
|---|---|---|
| 94% at 1 kHz | 3 | 0 |
| 94% at 100 Hz | 1 | 0 |
| 85% at 8 kHz | 1 | 0 |
| 90% at 8 kHz | 1 | 4, against 1 without cotime. We did not trace why |

It passes the test of 94%, but has not been run on full hosts or in crowds. That is what is left to do. At 94%, guests took over 3 s to be SYNCED with a first version.

**At 8 kHz it also came at 85%, now and then.** The test of that failed once in CI, with a stop of 32 ms. In twelve runs of 6 s by `experiments/real_time_responders/shares.py` it never came, with 0.7.0, with the spot checks or with no cotime.
Normal tasks had 15% of a core with no cotime, and 12% with either release. The daemon took 7% at a real-time priority, partly out of the controller's work, and the agents took none. But at 88% there were three stops in 4 s, and with no cotime there was none below 93%.

A trace showed why. A gap then lasts about 15 µs, and each system call of a cold responder takes one. So a turn that should last 25 µs filled ten gaps. It was charged 500 µs at most, the next call cut its rest short, and the next turn began at once.
In the worst quarter of a second, normal tasks got a tenth of the gaps. The slower the machine, the more gaps a turn needs.

| attempt | result |
|---|---|
| After a call, sleep off the debt | The way into that sleep takes gaps too. Normal tasks began 46% of the gaps in the worst quarter second, against 30% |
| Refuse calls while 0.7 ms of rest is owed, and charge a turn for up to 1 ms | 67%. But busy guests beside 1 kHz loops got 40, 23 and 55 rounds a second, against 42, 44 and 54 |
| The same, refusing only from 5 ms | Those guests lost nothing. But at 89%, on a noisy machine, there were 9, 10 and 4 stops in 8 s, against 13, 10 and 13 |
| **Charge for every gap, by the kernel's count of the responder's waits, and refuse calls from 4 ms** | Kept. [The figures](../reviews/cheap-round-figures.md#the-second-round-of-changes) compare it with 0.7.0 |

That rule leaves a turn that fits in one gap as it was, so the case of 94% at 1 kHz stays open. With it, 24 runs of 10 s at 85% and 8 kHz had no stop, and normal tasks always had 11% or more. At 94% and 1 kHz, 31 runs of 36 had one or more, so that test now waits for up to 100 s.
We did not take the allowance for this, since it aims at 6% for normal tasks, which is no margin.

**A later look left it open.** In one run of 10 s each, normal tasks had 12.1% in the worst second at 85% and 8 kHz, and 5.5% at 94% and 1 kHz, with no stop. So at 94% the live case can pass on a quick machine, however long it waits.
The allowance was not ported. Its survey takes all of a core's gaps for 10 ms each second, which guests with a short margin would pay for, and at 94% it had made guests late for their 3 s. Those rank above a controller that is past the advised share, and we could not run it on full hosts.

**Tests.** tests/daemon/test_stopped_controllers.py holds the 85%, and the length of a stop at 94%. `LeavesNormalTasksATwentiethOfAnyCoreThatHadSoMuchWithoutIt` in tests/daemon/responder_boost_test.cpp is expected to fail. It gives the real rule of turns made-up gaps, so it shows the bug on any machine.
