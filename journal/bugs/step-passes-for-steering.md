# A step that passes for steering leaves UTC wrong for good

**Found by** the tester of the clients and connectors, from the code.

**How it showed.** The daemon had a steering limit of 1 ppm, and a stand-in for the kernel's clocks. It was restarted 25 times, and each time the system clock stepped by 50 µs at about its first look. After 10 of those starts, readings translated up to 48 µs wrong, SYNCED, however late they were translated. The manual allows a step to mislead for 20 ms. With no step, none was wrong.

**Cause.** A segment's bound took the clock to keep its limit between two looks, unless the proof was contradicted. But a proof of one look allows any rate within 1%, so a step of up to 80 µs became the rate. The next look showed a breach, and voided only the time since the second. The same holds after an alarm, and at any time under a wide limit: 1,000 ppm hides a step of 8 µs, and the bound was 5.

| option | verdict |
|---|---|
| Claim nothing between the first two looks | Leaves the wide limit, and a proof that has widened in a long stall |
| Add the width of the proof's rates to each bound | A segment keeps its widest bound, so the young proof's would last for ever: by our estimate twice as wide |
| **Make the bound at least the largest step that the proof would have passed** | Chosen. One rule for all three |

**Cost.** After a start or an alarm, UTC and TAI are SYNCED one look later, which is 8 ms, and that takes one more of the 28 segments. What a translation adds to the bound, as the median of 20 starts:

| limit | before | after |
|---|---|---|
| 1 ppm | 179 ns | 185 ns |
| 20 ppm | 267 ns | 292 ns |
| 50 ppm | 430 ns | 551 ns |

**Test.** `Declared.AStepThatPassesForSteeringLeavesNoWrongBound`, in tests/daemon/utc/steering_test.cpp. The test of a steady clock asked for SYNCED from the second look, which is this bug; it now asks for HOLDOVER there, and SYNCED from the third. The 25 restarts now leave none wrong.
