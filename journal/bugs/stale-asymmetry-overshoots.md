# An asymmetry whose delay has ended carries the clock past the truth

**Found by** the tester of moves, with a proxy on the lane. 0.7.0 has it too. **Fixed** for a pause, and **open** for a boot.

**How it shows.** A guest learns 490 ns from a one-way delay, on a path whose round trip is 1 µs without it. The delay ends while the guest is paused, or between two boots. Each later recovery then goes up to 420 ns past the host's time, where 250 ns are promised. Every bound stays true.

**Cause.** A fall of the round trip takes the asymmetry with it, unless the estimate shows that both directions fell. After a pause the fresh estimate had been drawn with the old value, and so always seemed to show that. After a boot the agent does not know the old round trip at all.

**Fix for a pause.** Only a settled estimate can speak for the value. The cost is that a guest which resumes on a nearer core forgets a true asymmetry, and is then off by half of its one-way delay.

**Left for a boot.** The two paths give the same exchanges, so the record must hold the round trip too. The disk's format has room for that. The mailboxes that carry the host's copy do not, and 0.8.0 must go on reading them.
Using at most 200 ns of a stored value would end the overshoot. But a guest whose path is truly lopsided would then be off by as much, so we did not.

**Tests.** `StoredValues.ADelayThatEndsInAPauseTakesItsAsymmetryAlong`. `StoredValues.ADelayThatEndsBetweenTwoBootsBringsNoOvershoot` is expected to fail.
