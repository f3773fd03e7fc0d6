# Which sleep is the tick, and a test of drawn programs

## The problem

An hour of testing found eleven bugs in `cotime run`, and four of them fired at the wrong time under a report of "on time". Each earlier fix had been tested on the one program that showed its bug.

So `DrawnPrograms`, in tests/library/run, now draws programs for the scripted machine. Each has up to three loops of 0.5 to 4 ms, with a pulse or none, up to 95% of work, three ways to sleep, three ways to meet an overrun, stalls, and perhaps a leap of the phase.
It runs alone, and twice under the library from different starts. No sleep may end early. Once the faults are over, periods and pulses must be as they were alone. A loop that is reported on the schedule must have the right edge on every tick, and the counts must match the truth.

## The rules

| rule | why |
|---|---|
| Of absolute sleeps, the tick is the one in step with the thread's first deadline, or else the first to repeat | The manual promises the first. A single sleep before the loop must not count |
| After a new start, it is the deadline that has the old distances after it. Equal distances go by the count of calls | The first to repeat is then the pulse's end |
| Of relative sleeps, it is the one after the longest gap | `sleep_until` makes no call for a deadline that has passed, so their order cannot be seen |
| Only a wait for a tick steps the clock | A step would shorten a pulse |
| A loop whose delay would use up one of its sleeps gets none | It must lead, or else be reported off the schedule |
| The command counts the ticks that were due by the clock | A loop that hangs or overruns makes no call |

## What the test found in our first form of these

The first form passed the testers' cases, and failed about one drawn program in eight.

| what went wrong | now |
|---|---|
| The longest gap was measured among deadlines from before a new start | Only the present series counts, and the choice waits while one of its sleeps has yet to repeat |
| A pulsed loop that skipped a period as it started was taken for one of twice the period, for good | A shorter pattern that divides the period replaces it |
| While it passed for a slower one, its other sleep became the tick, and stayed so | The tick of its shortest period is remembered |
| The delay had used up a pulse, so the library forgot that there was one | A period with one sleep does not clear the distances |
| Another loop's step made a pulsed leader late | A sleep that is left out counts whenever the loop has a delay |

## What still fails

Of the first 2,000 seeds, on which these rules were worked out, up to four failed. Of 2,000 fresh ones, from 200000 on, 19 did. We sorted those by their symptoms, and did not trace them.

| programs | symptom |
|---|---|
| 12 | [A pulsed loop that skips stays slow](bugs/run-delay-keeps-a-pulsed-loop-slow.md) |
| 5 | A pulsed loop that makes no call when it is late has the wrong edge or width, [as when its sleeps were not seen](bugs/run-misjudges-sleeps-that-it-never-saw.md) |
| 2 | [A busy loop of half `--period` has uneven periods](bugs/run-busy-half-period-loop-is-uneven.md) |

The test leaves out a pulsed absolute loop that did not make its first two calls, and any run whose clock was stepped in or just before its quiet time. CI runs the first 20 seeds.

## The design that we did not build

Only the loop that has exactly `--period` could step the clock, and every other could get one constant delay or none. That would have removed some 450 lines.
But a lone loop of another period would find itself late, and a busy second loop would lose its ticks, and the manual promises both. So the rules above were added to the election of a leader, and `src/library/run` has grown by about 550 lines.
