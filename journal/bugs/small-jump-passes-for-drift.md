# A small jump in a holdover passed for drift

**Found by** the tester of the operator's tools. **Fixed.**

**How it showed.** With the daemon dead, an own oscillator jumped unannounced by about 1 µs. Its readings were SYNCED and outside their bound until that had grown, and `audit` said good.

**Cause.** The next exchange confirmed a holdover that ended in a dropout if it found the old line within 1 µs. One that was ridden out was not checked at all, beyond the grown bound.

**What an exchange can confirm.** It sees the line's first error, plus the drift, plus the jump, to within half its round trip. It cannot say when a jump came, so it must allow for the worst: at the start, when the bound was narrowest.
If it finds the line outside that first bound, some history that fits has readings outside their bound. So the holdover is `unconfirmed`, although honest drift may be the reason.
If not, the exchange would have passed even with no holdover between. A jump that gets through is then one that two exchanges in a row could not show either, or one that drift or another jump has cancelled. Nothing can show those.

| option | result |
|---|---|
| Within 1 µs, less half the round trip | The rule before. Of eight jumps of 1.15 µs, two were confirmed, with one and five wrong readings |
| The exchange must prove the line within the first bound | On paper. That bound is itself about half a round trip, so nothing would ever be confirmed |
| Every outage is unknown | On paper. A daemon's restart would spoil every audit, and a jump between two ordinary rounds would still pass |
| The exchange must not refute the first bound | Built, for every gap between two conclusive exchanges |

**Cost.** Honest drift over 3 s has a median of 0.3 µs on an own oscillator, so the SYNCED part of such an outage is now often unknown. It lies just before a dropout.
The report had no word left. So it gives only the end of the last doubt, in words that serve otherwise while the clock is unset. The record doubts all from its last look up to there.

**Tests.** `StatisticsTest.AHoldoverIsConfirmedOnlyIfTheNextExchangeFitsTheBoundAtItsStart`, the one after it, and `RecordTest.AnOutageThatWasRiddenOutIsUnknownIfItsNextExchangeDidNotConfirmIt`.
