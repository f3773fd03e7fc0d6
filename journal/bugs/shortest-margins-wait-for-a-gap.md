# A margin under about 15 ms lapses while the agent waits for a controller's gap

**Found by** the author of [the fix that restored that wait](rescuer-interrupts-a-controller-that-yields.md). **Open.**

**How it shows.** When a controller on the agent's core stops yielding, 13 to 15 ms pass between two rounds. A shorter margin runs out, and the guest says HOLDOVER. It takes an `envelope_step_ppm` of about 60 or more.
Each further guest of the host adds 1 ms, so with ten or more it is about 25 ms. [Quicker rescuers made one another drop out](rescuers-of-a-crowd-cause-dropouts.md).
In the first 40 ms of SYNCED the gap can be as much longer, since the rescuer learns of the margin only at its next look.

**No fix is possible for a margin of 8 ms.** For its first 8.5 ms, a controller that never yields looks just like one of 100 Hz that takes 85%. A round in that time would interrupt both, and not to harm a controller matters more than SYNCED.
The rest of the 15 ms is a choice: 10 ms for the gap, 1 ms to notice, the period of 2 ms, and the round.

**Test.** `Rescue.ComesWithinAMarginOf8Ms` is expected to fail.
