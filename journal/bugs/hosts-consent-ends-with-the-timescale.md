# A consent that stands on the host does not hold for the daemon's next timescale

**Found by** the third tester of the core, on the programs after 0.4.0.

**Promise.** If `cotime new-epoch` exits 3, the consent stands, and takes effect when the guest and the daemon answer.

**How it showed.** The daemon was down, and `cotime new-epoch NAME` exited 3 with "the guest has consent for when they do". The daemon came back on a timescale that was 100 s behind, as after a change of `reference`.
The guest still waited for consent 5 s later, in 2 runs of 2. The same consent, given in the guest, had it SYNCED in 0.15 s.

**Cause.** The command stores the id of the timescale that the region was last served from, and `Agent::follow_consent` ignores a consent for any other. That keeps a forgotten consent from setting a clock back on some later host, but neither the message nor the manual says so.

**Fix.** By the [one rule for consent](../consent.md#how-long-a-consent-stands): the agent takes the word in its next round, and then holds the consent as it does one that was given in the guest. The first exchange ends it, so none lies forgotten.
An agent that was down takes a word of an earlier timescale too, if the command has sealed it with its complement. Without that, rubbish in the region would pass for consent. The command of 0.4.0 leaves no seal, so its consent holds only if the agent has run at some time on the timescale that it names.

The daemon could have carried the word over instead. But an agent of 0.4.0 [leaves a used word there](spent-consent-is-used-again.md) during an outage, and would then use it again on the next timescale. So such an agent still has this bug.

**Tests.** `test_the_hosts_consent_in_an_outage_holds_for_the_timescale_that_follows`, in tests/clock/page/test_faults_together.py, with the agent up and down, and `KeptConsents.*`.
