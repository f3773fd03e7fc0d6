# A guest that nobody vouches for drops a consent that was said to stand

**Found by** the tester of the fixes to consent, on the real programs.

**How it showed.** The promise is that a consent stands after exit code 3. With the daemon down, `cotime new-epoch` in such a guest exited 3. The daemon returned on a timescale 100 s behind, and the guest waited for consent.
A guest that was vouched for, and had lost its bound to a marker, began the epoch.

**Cause.** The agent takes the lack of a bound to mean that the synchronizer has no evidence, and will keep the request until it has. This guest has evidence but no bound. `Synchronizer::choose_model` finds by that old evidence that no epoch is needed, and forgets the request in the next round.

**Fix.** By the [one rule for consent](../consent.md#how-long-a-consent-stands): only a round that had an exchange finds a consent needless, and only if the clock is surely less than a second ahead. A stalled exchange may leave that open.

**Tests.** `test_consent_in_an_outage_stands_in_a_guest_that_nobody_vouches_for`, in tests/clock/page/test_faults_together.py, `Epochs.OnlyAnExchangeShowsThatConsentIsNeedless` and `Epochs.AStalledExchangeDoesNotShowIt`.
