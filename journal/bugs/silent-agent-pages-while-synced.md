# `CotimeGuestSilent` paged while the guest was still SYNCED

**Found by** the tester of the connectors, on the programs of 0.4.0.

**How it showed.** With `max_unchecked_s = 600`, it fired 30 s after the agent died, with 16 s of margin left.

**Cause.** The rule waited for the default margin, not the guest's own.

**Fix.** It fires once the guest has been silent for 30 s and its margin has run out. A `for` clause would have added the two, so the rule looks back over the 30 s itself.

**Test.** "a silent agent pages only once its margin is gone" in monitoring/rules_test.yml.
