# A guest with a short margin dropped out beside a controller that never yields

**Found by** the tester of the exchange.

**How it showed.** With a steered reference and a limit of 5 ppm, the margin is about 85 ms. Three guests beside such controllers had 9 dropouts in 8 s. Their rounds came up to 150 ms apart.

**Cause.** The rescuer let a thread be 40 ms late, and rested for 40 ms between looks, whatever the margin. Its first look after a starvation began saw progress, and so cost a whole rest.

**Fix.** Both times are an eighth of the margin, down to the 10 ms in which a controller that sleeps at all has done so. A guest with no margin waits as before.

**Test.** `Rescue.ComesSoonerForAShortMargin`.

**Cost.** With a margin under 320 ms, the rescuer looks more often, up to 100 times a second, and such a controller is interrupted more often.
