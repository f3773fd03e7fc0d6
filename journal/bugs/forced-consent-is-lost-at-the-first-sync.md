# A forced consent is lost at the first sync

**Found by** the tester of the fixes to consent, on the real programs.

**How it showed.** The promise is that a consent stands after exit code 3. A handle had read 100 s ahead, and the page and `PATH.last` were lost with agent and daemon down. The agent started, and `cotime new-epoch --force` exited 3. After the daemon's return the handle still stood 91 s ahead, with no bound.
The same command after that return released it.

**Cause.** In `Writer::flip`, the first setting of a page changes the epoch, which clears `release_asked_`. But it names no consent, since the entry before it was not set. By reading, a restart of the agent before then loses the request too.

**Fix.** By the [one rule for consent](../consent.md#how-long-a-consent-stands): the request stands, on the page and in the region, until the page names a new consent. A page that is not yet set is only a draft, which a successor throws away, so the page alone would not do.

**Cost.** After exit code 3, handles are released when the daemon answers, and no longer at once. Otherwise one command could set them back twice: at once, and again with the clock.

**Tests.** `test_a_forced_consent_before_the_first_sync_releases_a_handle`, in tests/clock/page/test_faults_together.py, with and without a restart, and `KeptConsents.HandlesWaitForTheClockAndAreReleasedOnce`.
