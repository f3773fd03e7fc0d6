# At a stated rate, a guest stopped renewing its margin, and dropped out 30 s later

**Found by** the tester of moves, with a proxy that made one direction 850 ns slower just after SYNCED. It also came by itself, in 1 of 76 recoveries on a slow path. It came with 0.8.0.

**How it showed.** Every exchange proved 1 µs, but the margin fell from 30 s to nothing. Every bound was true.

**Cause.** The model in force aged at the stated rate, and the young proof at the measured one. So the proof's far edge could come to lie over 1 µs from the clock. No new model could then be SYNCED, and the old one never moved the clock.

**Fix.** When a sampled round is refused, it intersects the proof with the bound in force, and uses that to step towards the proof's middle. Such a model lasts no longer than the old one, so only the proof itself renews the margin.

That mended 59 of 60 drawn cases. In the last, the bound had crept up to 997 ns while the early clock stayed where it was, and no step had room for its rounding. An early clock now takes no model within 16 ns of the limit. None of 1,500 cases then failed.

**Test.** `StatedRate.TheMarginIsStillRenewedIfThePathGetsSlowerJustAfterSynced`.
