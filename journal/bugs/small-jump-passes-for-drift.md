# A small jump in a holdover passes for drift

**Found by** the tester of the operator's tools. **Narrowed, and open.**

**How it shows.** With the daemon dead, an own oscillator jumps unannounced by about 1 µs. Its readings are SYNCED and outside their bound until that has grown, and `audit` says good.

**Cause.** The next exchange confirms the holdover if it finds the old line within 1 µs. It used to add half its round trip to that.

**What was tried.** It now subtracts it, so a slow exchange confirms nothing. Of eight jumps of 1.15 µs, two were still confirmed, with one and five wrong readings.

**Why it stays.** The exchange sees only the sum of the jump and the drift, and honest drift over 3 s has a median of 0.3 µs. So any tolerance lets some jump through.
With none, every outage would be unknown, even one that the guest rode out.

**Tests.** `StatisticsTest.AnExchangeThatMerelyCannotRefuteTheOldLineConfirmsNothing`. The one after it is expected to fail.
