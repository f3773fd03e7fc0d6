# The true error is 24 to 44 ns worse than 0.7.0's

**Found by** [the figures of 0.8.0](../figures-of-0.8.0.md). **Open.** Every bound is true.

**Cause.** [Spot checks](../spot-checks.md) leave the estimate one burst in eight rounds. That is known for virtual time, and is only suspected for the real programs.

**Tried.** More bursts on a path that scatters, by asking for a block that is steady to 14 or 12 ns in place of 20. Neither of the two tests whose limits had been raised gained by it, and at 12 ns a clean shared oscillator made more bursts too.
One of those tests now has 24 ns, so its limit is 35 again. We did not trace that gain, and it may be only its seed's. The other has 271 ns, where its limit was 270.

**No test expects this to fail.** One nanosecond in virtual time is too thin for that, and the real figures need a quiet machine.
