# A second step back in the daemon's hold-down has no alarm

**Found by** the fixer of [two markers after a step back](step-back-and-two-markers-lose-order.md), in drawn histories: about 1 in 15,000 with setbacks. It has not been shown on the programs. In four timings there, the clock rose at the second marker.

**Promise.** No reading is earlier than one that any process of the guest took before.

**How it shows.** The reference steps back, and the daemon raises an alarm. A dated marker follows, and the reference steps back again before it has behaved for 200 ms. At the next dated marker a new handle reads low by up to that second step, unless an exchange has come first. Each handle keeps its own order.

**Cause.** `ReferenceWatch::check` raises one alarm for a whole hold-down, since no bound can be rebuilt in it. But the first marker's date has tied the clock afresh, and so ended the allowance for a step. Nothing tells the agent of the second one.

**Open.**

| option | result |
|---|---|
| An alarm for each step | In 60,000 drawn histories, 4 lost order without it and none with it. It is not in the daemon. That cannot tell a step of under 100 µs from steering, which would raise alarms without end, and it misses one that comes just as its proof begins again. Each further alarm also [adds to the lead](markers-between-alarms-pile-up-a-lead.md) |
| A date does not end the allowance | Not built. Every marker after an alarm would then add a second of lead, until the daemon serves again |

**The end of a hold does the same** as the first marker, since it leaves a fresh time. The tester of this fix found that in 5 drawn histories of 300,000, which skipped the second step only after a dated marker.

**Test.** `Alarms.ASecondStepBackWithNoAlarmOfItsOwnKeepsOrderAtAMarker`, in tests/clock/page/alarms_test.cpp, is expected to fail. `Terms.KeepOrderThroughSetbacks*` draw no second step after a dated marker or under a hold's dated alarm, and draw every other.

**Closed by the ceiling.** No member reads below another under any marker, since the clock stands at the [ceiling](../ceiling.md) and needs no date for that. What is said above describes the page before it, and the tests that remain no longer have a mark.
