# The simulator's judge watches a correction for only 100 ms

**Found by** the author of [an overshoot's trace](synced-clock-runs-at-a-wide-middle.md). **Open,** and nothing was tried.

**How it shows.** A clock that went 1,292 ns past the truth was judged at 660 ns. That clock's fault is mended, but a slow overshoot of another kind could pass.

**Cause.** After a correction has arrived, the judge cannot tell its overshoot from the ordinary drift of a holdover, which no promise limits to 250 ns. So it stops looking.

**Left to try.** Watch until the next exchange, and subtract what the true oscillator has wandered.

**No test** has it.
