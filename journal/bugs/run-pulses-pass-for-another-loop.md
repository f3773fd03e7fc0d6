# Under `cotime run`, a loop's other sleeps were taken for another loop

**Found by** the second tester of the clients, in four forms.

**How it showed.**

| the loop | what happened |
|---|---|
| has a pulse in some periods | The pattern passed for a longer period, and the clock stepped to its grid. Up to six firings fell on one tick |
| clocks out a few bits within a period | They passed for a faster loop. It gained a period each time |
| has a pulse of changing width | It never locked |
| has a pulse, and begins again | It stayed 4 ms off its tick, and the report stopped counting |

**Cause.** A beat was known by equal steps alone, with no look at whether the present one was still being kept.

**Fix.** While a thread sleeps to every tick, whatever lies between is a part of the period. Equal steps make it a faster loop only if they fill the period, or are new and go on from the tick. We first asked for eight periods of them, which kept a loop off the schedule for 4 s after idling.
Once a tick has been passed over, deadlines that are `--period` apart also make a beat, and the first of them is its tick. That also cured patterns whose later sleep had been put on the tick.

**Test.** `test_a_second_sleep_in_some_periods_leaves_it_one_loop`, `test_a_loop_with_a_pulse_keeps_to_the_tick_through_changes`, and four more patterns of the test of several sleeps.
