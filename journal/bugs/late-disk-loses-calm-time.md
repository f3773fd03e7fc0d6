# A late disk or a slow first exchange left calm time unknown

**Found by** the tester of histories.

**How it showed.** With no disk for the first 50 s, 25 s stayed `not_watched`. In a crowd, a guest's first 2 to 7 s did.

**Cause.** A first account reached only 2 s back. The writer kept the newest 32 looks, and a look at a slow exchange was not kept at all.

**Fix.** The writer drops the looks that add nothing to their neighbours. The first try still lost the time, since the oldest look was of a SYNCED that no exchange had yet confirmed.
The record remembers the first of the looks that proved nothing, with both its clocks, and the first account reaches back from there.

Time from a daemon's death to a dropout is still `unconfirmed` if no exchange can confirm it. That is the true answer.

**Tests.** `RecordTest.ADiskThatIsLateFromTheBootCostsNoCalmTime` and `RecordTest.TheFirstQuickExchangeAccountsForAllTheLooksThatMetASlowOne`.
