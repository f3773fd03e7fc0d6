# Beside a cycle, an unannounced jump stayed SYNCED for up to 1.3 s

**Found by** the tester of guests beside controllers. 0.7.0 had it too.

**How it showed.** The manual promises wrong readings for at most 9 ms on an own oscillator. Beside cycles that kept to its advice, 26 jumps of 53 took longer, and up to 83 ms. With under 100 µs free, one took 1,308 ms.

**Cause.** The rescuer let a round be late by an eighth of the holdover margin, which was 200 ms. It knew nothing of the 9 ms. The longer times were those of [the starved agent](short-sleeps-starve-the-agent.md).

**Fix.** The promise is part of [the rescuer's deadline](../rescue-deadline.md). In the tester's script, none of 86 jumps then outlasted 8 ms.

**What is left.** A round always gets 0.6 ms before it is lifted. If it was put off by a whole millisecond to reach a gap, and then overruns that gap, two rounds can be almost 10 ms apart.
Guests that are processes get later deadlines [in a crowd](own-oscillator-is-wrong-for-longer.md).

**Tests.** `RescuePolicy.AnOwnOscillatorHasARoundEvery9MsBesideAnyCycle`, and its twin for the 130 ms of a shared one.
