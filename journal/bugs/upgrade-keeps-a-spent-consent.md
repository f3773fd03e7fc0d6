# An upgrade in an outage brings back a consent that 0.4.0 has used

**Found by** the second tester of the fixes to consent, by trying each order of the two releases.

**Promise.** One consent sets the clock back once.

**How it showed.** With the daemon down, 0.4.0's command and agent set a guest's clock back. The agent was upgraded in that outage, and the counter leapt. When the daemon returned, the clock was set back again.
0.4.0 [does that too](spent-consent-is-used-again.md), but only on the same timescale. This release did it on another one as well.

**Cause.** That agent leaves a used word in the region until its next exchange, and its successor took the word for a new consent.

**Fix.** The successor keeps the word only if the last report shows that it is unused: the guest still waited for consent, or it had exchanges and so would have cleared a used word.
The second of these [proved too weak](upgrade-keeps-a-consent-that-was-just-used.md), and has been dropped.

**Cost.** A consent that was given in an outage to a guest that did not yet need one looks just like a used one. So [the upgrade ends it](change-of-release-loses-a-consent.md).
Of 100 orders of agents, commands and timescales, 10 went wrong with a used consent before this fix and [the command's](way-back-keeps-a-spent-consent.md), and 2 after, both with 0.4.0's agent and command throughout the outage. Those that lose a consent rose from 8 to 20.

**Tests.** `test_an_upgrade_does_not_bring_back_a_consent_that_was_used` and `test_an_upgrade_keeps_the_consent_of_a_guest_that_waits`, in tests/packaging/test_mixed_consent.py.
