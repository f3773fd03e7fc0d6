# Under `cotime run`, a second loop that began again when late lost cycles

**Found by** a tester of the clients. [One clock](../one-clock-for-a-run.md) had caused it.

**How it showed.** Beside a loop of 2 ms, one of 20 ms counted anew whenever it woke over 10 ms late. It ran 374 cycles of 400, with 30 restarts.

**Cause.** It took [its delay](run-second-loop-finds-itself-late.md) for an overrun. Its new deadlines lay just past a tick, so its next delay was nearly a period. Only skipped deadlines counted as a lack of room.

**Fix.** A delayed loop that counts anew from its very first tick lacks room too, and is treated as one that skips. It then ran 400 cycles, with one restart for each of its four starts.
At first any such restart counted, which took a loop off its ticks if it began each move anew. A tester found that, and `counts_anew_for_a_move` in tests/library/run/sleep_cases.cpp shows it.

**Cost.** Room is made once for each size of loop. After that, such a loop keeps its rate but is off the schedule, as the report says.

**Test.** `test_a_second_loop_that_begins_again_when_late_keeps_its_rate`, in tests/library/run/test_sleeping_loops.py.
