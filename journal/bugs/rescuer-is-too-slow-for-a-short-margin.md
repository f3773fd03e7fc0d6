# A guest with a short margin dropped out beside a controller that never yields

**Found by** the tester of the exchange.

**How it showed.** With a steered reference and a limit of 5 ppm, the margin is about 85 ms. Three guests beside such controllers had 9 dropouts in 8 s. Their rounds came up to 150 ms apart.

**Cause.** The rescuer let a thread be 40 ms late, and rested for 40 ms between looks, whatever the margin. Its first look after a starvation began saw progress, and so cost a whole rest.

**Fix.** Both times are an eighth of the margin, down to the 10 ms in which a controller that sleeps at all has done so. A guest with no margin waits as before.

**Open** for margins of about 40 ms or less. The tester of this fix found 5 ppm mended, but at 10 ppm guests were SYNCED for only 58 to 66% of the time. The rescuer's three waits of 10 ms still add up to about that margin.
That tester also counted 500 interruptions a second at 5 to 10 ppm, and 35 on a default own oscillator, with 0.6.0 too.

**Tests.** `Rescue.ComesSoonerForAShortMargin`. `test_a_sampler_that_never_yields_stays_synced_on_a_margin_of_20_ms` is expected to fail.

**Cost.** With a margin under 320 ms, the rescuer looks more often, up to 100 times a second, and such a controller is interrupted more often.
