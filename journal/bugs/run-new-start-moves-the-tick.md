# Under `cotime run`, a stall moved the tick to a loop's other sleep

**Found by** the tester of applications.

**How it showed.** A loop with a pulse of 300 µs counted its deadlines anew after a stall of 5 ms. From then on its output rose 300 µs before the tick, and the report said on time.

**Cause.** The first deadline to repeat became the tick. After the new start that was the pulse's end.

**Fix.** The library remembers where the other sleeps lay after the tick, and picks the deadline that has them there again. See [the decision](../which-sleep-is-the-tick.md). [A narrower case remains](run-misjudges-sleeps-that-it-never-saw.md).

**Cost.** A loop whose pulse has stopped or changed its width meanwhile may need eight more sleeps to return to the schedule.

**Test.** `TickChoice.OfAbsoluteSleepsIsTheFirstAfterEveryNewStart`, and the drawn programs.
