# `cotime run` takes the jitter of a steady loop for steering

**Open,** and the price of [leaving steered loops alone](../steered-loops.md). 0.7.0 did not have it.

**How it shows.** The report says that a loop's period is not steady, and that loop is left alone for good. We have seen three kinds of steady program do that, and the last two are fixed.

| the program | 0.7.0 | with the bug |
|---|---|---|
| computes its deadlines in floating point, so that some are a nanosecond out | 54 to 99% of ticks on time | off the schedule from the first such deadline |
| sets a timerfd to what `timerfd_gettime` has just returned, directly after a read | 98% on time | off the schedule from then |
| has a Python thread that calls `time.sleep(due - time.monotonic())` | a `cyclictest` that started later in the run found itself 3 µs late | it still fires on its ticks, but finds itself 652 µs late |

**Cause.** Each makes the calls of a loop that follows another clock, and one such loop ends all steps of the run's clock.

**What was tried.** experiments/run_steering/rounding.patch takes a nanosecond for rounding. Four loops with deadlines in floating point then had 97 to 98% of their ticks on time.
But a servo is then treated as in 0.7.0 until it corrects a period by 2 ns or more, so two tests of steered loops had to leave out 1 ns. We guessed that such a servo would be moved only by the sum of its corrections. On scripted time, ten corrections of 1 ns stepped its clock by two whole periods.
The patch is not applied, since a master that loses its drives stops a machine.
A deadline that is a nanosecond out is the same call from either kind of loop. Allowing it only while the sum of such errors stays small was weighed too. But `due += 0.001` drifts by 4 ns a second after half a day of uptime, so such a loop would pass its trials and fall off the schedule later.

**Why nothing is left.** We looked again for 0.8.0. A loop in floating point and a servo that corrects by 1 ns make the very same calls, up to and including the first deadline that is a nanosecond out.
That servo must be left alone from that call, as `SteeredLoop.OneThatCorrectsRarelyIsLeftAloneFromItsFirstCorrection` requires, and the steady loop must not be. So no rule on the calls can serve both.
A later verdict could put the loop back on the schedule once its errors had stayed at 1 ns for long. But a servo whose drives are within 1 ppm of a 1 ms loop's clock never needs more, and the step would then cost it those drives. We did not build that.

**What was fixed.** We had thought that the other two kinds differ from a servo by nothing that the library can see. That was wrong.
The Python thread's deadlines waver by exactly the time between its two readings of the clock. After four such periods it is left alone, and the steps go on.
The timer is set to the very value that the library has just given out, which now counts as beginning again.

A Python poller that calls `time.sleep(period - elapsed)` or `time.sleep(due - time.time())` still passes for steered. That now [ends with its process](run-ended-poller-stops-the-steps.md).

**What to do.** Keep deadlines in whole nanoseconds or microseconds.

**Test.** `SteadyLoop.MayComputeItsDeadlinesInFloatingPoint` is expected to fail. `SteadyLoop.FindsItselfPunctualBesideAThreadThatSleepsForWhatIsLeftOfEachPeriod` and `SteadyLoop.MaySetItsTimerToWhatItHasJustBeenToldOfIt` guard the fixes.
