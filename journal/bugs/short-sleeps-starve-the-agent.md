# Beside a cycle with short sleeps, a guest dropped out for seconds

**Found by** the tester of guests beside controllers. 0.7.0 had it too.

**How it showed.** With no fault, a guest on its own oscillator left SYNCED 1.6 s after a cycle of 8 kHz at 50% had started on its core. Any cycle with 45 to 100 µs free did that.
A shared oscillator hid it until a pause, and was then not back in 8 s. On a steered reference, whose margin is 350 ms, the manual's own 85% at 1 kHz was enough. Every bound was true.

**Cause.** Such a cycle leaves slices of about 30 µs, which the switch of tasks uses up. The rescuer took that CPU time for progress, so one round had 4,000 slices and no lift.
With somewhat longer sleeps the rounds ended, with only slow exchanges, and each told the rescuer that all was well.

**Fix.** [One deadline](../rescue-deadline.md), which counts from the last round that was served. The main thread's CPU time is no excuse either.

**Cost.** [More hold-ups](../hold-ups.md#what-the-rescuers-deadline-costs).

**Tests.** tests/agent/test_beside_cycles.py sweeps the free time on real programs. `RescuePolicy.AShortMarginOrNoneGetsServedRoundsBesideAnyCycle` sweeps cycles of 100 Hz to 16 kHz on scripted time.
