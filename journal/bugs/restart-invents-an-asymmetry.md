# A restart of the agent could invent an asymmetry

**Found by** the tester of the core.

**How it showed.** On an even path with a round trip near 1 µs, a plain restart moved a SYNCED clock by up to 378 ns, within its bound. The next save replaced an acknowledged 0 with as much as −440 ns.

**Cause.** A new agent that had been told no asymmetry read one from its first block, which is one cold round. It could not tell "zero" from "not told". On a shared oscillator it also preferred that round to any value that differed from it.

**Fix.** What the earlier agent said always counts, zero included. The first block decides only if that agent left no report.

**Test.** `StoredValues.AColdFirstRoundAfterARestartIsNoAsymmetry`, for both kinds of oscillator.
