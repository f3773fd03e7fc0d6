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

**A second reader** [did not accept that](../reviews/proofs-second-reading.md#the-rows-that-had-no-verdict-as-of-aa4235be) for the first row, and has a patch with which its test's promise holds.

**Tests.** `SteeredLoop.OneOnASingleShotTimerKeepsItsPhaseAsASteadyLoopStartsBesideIt` and `SteeredLoop.OneThatCorrectsOnlyByLargeJumpsKeepsTheirPhase` are expected to fail. Each limits the step.
`SteadyLoop.FindsItselfPunctualBesideAnEventLoopThatCountsItsTimeOutFromEachWakeUp` fails with the change that was tried.
