# A margin of about 17 ms or less lapses while the agent waits for a controller's gap

**Found by** the author of [the fix that restored that wait](rescuer-interrupts-a-controller-that-yields.md). **Open.**

**How it shows.** When a controller on the agent's core stops yielding, 13 to 15 ms pass between two rounds. A shorter margin runs out, and the guest says HOLDOVER. It takes an `envelope_step_ppm` of about 50 or more.
Each further guest of the host adds 1 ms, so with ten or more it is about 25 ms. [Quicker rescuers made one another drop out](rescuers-of-a-crowd-cause-dropouts.md).
In the first 40 ms of SYNCED the gap can be as much longer, since the rescuer learns of the margin only at its next look.

**No fix is possible for a margin of 8 ms.** For its first 8.5 ms, a controller that never yields looks just like one of 100 Hz that takes 85%. A round in that time would interrupt both, and not to harm a controller matters more than SYNCED.
The rest is a choice: 10 ms for the gap, 1 ms to notice, the period of 2 ms, and the round.

**A margin of 17 ms lapses now and then.** That is what the bound leaves of 20 ms. SYNCED lapsed at 4 of 500 starts of a sampler with no stall of the machine to explain it, mostly for under 1 ms. With the short wait, it did at none of 359.
We guessed that the sampler had begun in the middle of a round, whose progress the rescuer then took for health. Ignoring progress on such margins (`experiments/scheduling/first-look.patch`) left 5 of 446, and was not kept.
Three of those five had no exchange for 35 ms. Perhaps the daemon had given up on the late round, and slept; we did not trace it.
So the sampler's test reports one or two such starts as this bug. Any other dropout that no stall explains fails it.

**Test.** `Rescue.ComesWithinAMarginOf8Ms` is expected to fail.

**In a crowd** longer margins lapse too. The tester of the fixes saw 42 ms lapse in 16 of 24 starts of a controller among 25 guests, and never with no other guests. 0.6.0 had 36 lapses there. That was not traced.
