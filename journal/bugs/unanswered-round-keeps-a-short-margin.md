# An unanswered round keeps a model whose margin is shorter than it need be

**Found by** the author of [the fix for a young frequency](young-frequency-outruns-the-first-step.md), who traced two cases. **Open,** and nothing was tried.

**How it shows.** About five simulated crushed hosts in 164,000 have a dropout of 6 to 44 ms, in a long silence just after a clock has entered SYNCED. Every bound is true.

**Cause, by reading.** Such a round may replace the model only if the new one stays under the widest bound of the old. `cotime_cycle_trusted_until` rests on that limit.

**Left to try.** Let it take a model that lengthens the margin, without making that call's answer false.

**No test** has it, since the steering has changed since those seeds were found.
