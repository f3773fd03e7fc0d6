# A guest with a short margin dropped out beside a controller that never yields

**Found by** the tester of the exchange.

**How it showed.** With a steered reference and a limit of 5 ppm, the margin is about 85 ms. Three guests beside such controllers had 9 dropouts in 8 s. Their rounds came up to 150 ms apart.

**Cause.** The rescuer let a thread be 40 ms late, rested for 40 ms between looks, and waited 10 ms for a gap, whatever the margin. After each turn it began afresh. A turn for the main thread alone left the timing thread starved for all its length.

**Fix.** The first two waits are at most an eighth of the margin, down to 1 ms. To shorten the third too [was a mistake](rescuer-interrupts-a-controller-that-yields.md). Once a thread has had to be lifted, the next turn begins as soon as one is due, and waits only 1 ms for a gap. The first gap ends that. The timing thread is part of every turn.

A first fix stopped at 10 ms for each wait. That mended 5 ppm, but at 10 ppm guests were still SYNCED for only 19 to 66% of the time. They now are for all of it.

**A wrong guess.** With a margin of 17 ms, guests still dropped out every few seconds, and we suspected the kernel's fair server. But guests on three cores dropped out at the same moments: other tasks held the daemon up.
With a real-time daemon there was no dropout in 60 s.

**Tests.** `RescuePolicy.ARoundComesWithinTheMarginWheneverAControllerStopsYielding`, `RescuePolicy.KeepsRoundsOnTimeOnceItHasFoundAControllerThatNeverYields` and `test_a_sampler_that_never_yields_stays_synced_on_a_margin_of_20_ms`.
The last asks for seven clean seconds. Any dropout fails it, unless a witness at the highest priority was held up for long enough to cost a round while that margin ran out. Our hypervisor, when it is busy, stops a core for 20 ms every few seconds.

**Cost.** A controller that never yields now gives way to every round. On a default own oscillator it is interrupted 150 times a second and loses 3.3% of its core, where it was 38 to 70 times and 1.1 to 1.6%.
That also keeps [the check on the counter](own-oscillator-is-wrong-for-longer.md).
