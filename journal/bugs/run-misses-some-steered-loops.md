# `cotime run` does not recognize every loop that follows another clock

**Open.** 0.7.0 did the same.

**How it shows.** The report does not say that the loop is steered, and the program's clock is stepped under it.

| the loop | what happens |
|---|---|
| sets a timerfd with no interval anew for each expiry | A steady loop that starts in the same run steps the clock, by less than its own period |
| keeps one corrected period, such as 1,000,030 ns | The same, until that period changes. The report says that it does not fit |
| corrects only by jumps of over 1/64 of its period | Each jump passes for a new start, and the loop is put back on the schedule |

**Cause.** [A correction](../steered-loops.md) is a small change of a period that the library has seen. These three make the very calls of an event loop, of a steady loop that does not fit, and of one that begins again.

**What was tried.** We gave the absolute expiries of timers with no interval to a `SteeringDetector`, which found the first kind. But it also took an event loop for steered, if that counts a time-out from each wake-up and reads the clock again before it sets its timer.
A steady 10 ms loop beside one then found itself 151 µs late at the median, against 4 µs in 0.7.0. Such event loops are far more common than such servos, so the change was taken out.

**Why it stays.** To call any of the three steered would end the steps for the steady programs that make the same calls.
The library sees only a thread's calls, and must decide before the step. For each row there is a steady program whose calls are the same up to that moment, so a rule can only move the harm from one program to the other.
We looked again for 0.8.0, and weighed two more ways without building them. Waiting longer before a step does not help, since all three loops can keep up those calls for ever. Never stepping the clock mends all three, but every steady loop then finds itself late by up to a period, which is [what the step is for](../one-clock-for-a-run.md).
What is left is for the user to say which kind of program it is, and that is no fix. Until then, run a loop that follows another clock outside `cotime run`.

**Three more rules for the first row.** A second reader [did not accept that argument](../reviews/proofs-second-reading.md#the-rows-that-had-no-verdict-as-of-aa4235be) for a timerfd with no interval, and proposed the first rule below. We built it and two more careful ones, which are in [one patch](../../experiments/run_steering/single-shot.patch).

| rule | it calls the timer steered if |
|---|---|
| readings | its period has changed 32 times, and its expiries count from neither of the thread's last two readings |
| cautious | the same holds, the changes are neither rounding nor a sleep for what is left, and the mean period is within 500 ppm of a multiple of the schedule's |
| drift | its period has changed 32 times, and its expiries have drifted 32 µs from such a multiple, by less in each period than a wake-up takes |

On scripted time, one thread armed a timer in each of 20 ways, with periods of 1, 10 and 100 ms and ten seeds each. A steady 1 ms loop started 5 to 10 s later.
The table gives the periods in ms at which the thread was taken for steered. That held for all ten seeds, unless it says otherwise. The product takes none of them for steered.

| the expiry of an ordinary loop | readings | cautious | drift |
|---|---|---|---|
| counts from its last reading, or the one before | | | |
| counts from a reading that is cut to ms, as libuv's loop time is | | | |
| is relative, for what is left in ns or in whole ms, as Go and asyncio work out their time-outs | | | |
| is an exact deadline | | | |
| counts from the first of three readings | all | 100 | |
| counts from a reading that is cut to µs | all | 100 | |
| counts from a reading that this thread did not make | all | 100 | |
| has a time-out that wavers by 0.5% | 1 | | |
| falls on each third of the period, rounded | all | | |
| is what is left, added to the next reading | all | | |
| is the same in whole µs | 1, one seed | 1, one seed | |
| is the same with one more reading | all | all | |
| is a period from now, less the last wake-up's lateness | all | all | 1 |
| **ordinary loops harmed, of 15** | **9** | **6** | **1** |

| the servo | readings | cautious | drift |
|---|---|---|---|
| wavers by 20 ns, as in the marked test | all | all | |
| is an EtherCAT master's, as it locks | all | all | all |
| is locked to a clock that is 2 ppm fast | all | all | |
| is locked to one that is 30 ppm fast | all | all | 1, 10 |
| follows a sound card, with a period of 21.3 ms | all | | |
| **servos found, of 5** | **5** | **4** | **2** |

These are models of those ways of arming. We did not run libuv, asyncio or Go, which give such time-outs to `epoll` and not to a timerfd.
Wherever an ordinary loop was taken for steered, the steady loop kept its ticks but found itself 700 µs late by its own clock, against under 1 µs in the product.
With the first rule the ten live `run_*` tests passed, and so did the other 72 scripted tests under ASan, UBSan and TSan. So those tests did not show the harm.

**Why none was kept.** Each rule harms a program that works in 0.7.0, and for the rest of its run. And none helps if the two loops start together: the clock was then stepped under all five servos, in every run with every rule.
A steady loop gets its step within a few periods. The first two rules need 32 periods, and the third needs 1 s at 30 ppm and 16 s at 2 ppm. To hold the step back so long would delay every steady loop beside an event loop.
More excuses would not close the gap. The loop that takes its lateness off its time-out drifts by the 20 to 50 ns between two readings. If it makes one of them on a clock that the library does not watch, such as `CLOCK_REALTIME`, its calls are those of a servo on a clock that is 35 ppm slow.

**Tests.** `SteeredLoop.OneOnASingleShotTimerKeepsItsPhaseAsASteadyLoopStartsBesideIt`, `SteeredLoop.OneWithAConstantCorrectionKeepsItsPhaseAsASteadyLoopStartsBesideIt` and `SteeredLoop.OneThatCorrectsOnlyByLargeJumpsKeepsTheirPhase` are expected to fail. Each limits the step.
`SteadyLoop.FindsItselfPunctualBesideAnEventLoopThatCountsItsTimeOutFromEachWakeUp` fails with the first change that was tried, and `SteadyLoop.FindsItselfPunctualBesideAnEventLoopThatTakesItsLatenessOffItsTimeOut` with each of the three rules.
