# The tie takes a time from before a step back

**Found by** the fixer of [two markers after a step back](step-back-and-two-markers-lose-order.md) and by the tester of that fix, in drawn histories with setbacks. Each met one way to it, in 1 history of 400,000 and 1 of 750,000. Neither has been shown on the programs: the second did not fall in four timings there, and the first was not tried.

**Promise.** No reading is earlier than one that any process of the guest took before.

**How it showed.** The reference steps back, and an exchange ends the allowance for that before the reference has made up the step. At the next dated marker, a new handle reads low by up to what was left of the step.

| way | fall after a step of 500 ms, on the page's rules |
|---|---|
| The exchange stalled, and its bound reaches past the old tie's time | 25 ms |
| A dated marker came just before the step, and an undated one after the exchange | 200 ms |

**Cause.** Both took a time that the host had once passed for one that it has passed now. `tie_by_bound` in src/clock/page/terms.cpp kept the old tie's time unless the bound refuted it. `retie` took the region's last date at every marker, however old.

**Fix.** A tie whose counter still lies ahead is carried back to the present. On a reference that can step, a date that the entry has met ties nothing at a later marker. Under a new alarm it still does, since that brings its own allowance or a later time.
No history of 900,000 loses order now, with the other faults or without them.

**Cost.** After such a stalled exchange, a marker puts the clock ahead by the exchange's bound, and by no more than the allowance would have.

**Test.** `Alarms.AStalledExchangeAfterAStepBackKeepsOrderAtAMarker` and `Alarms.ADateFromBeforeAStepBackTiesTheClockAtNoLaterMarker`, in tests/clock/page/alarms_test.cpp.
