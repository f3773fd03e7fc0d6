# Busy guests beside real-time loops of 80% or more are late, and drop out

**Found by** the author of the [real-time responders](../real-time-responders.md). **Open.**

**Promise.** SYNCED returns within 3 s on a host with no idle core, and no guest leaves it for a fault that is not its own.

**How it shows.** 24 guests with own oscillators each run an endless loop, on four cores. A real-time loop takes 90% of every core, and the daemon may take a real-time priority but has no weight.
In four runs of 20 s, with a pause and a crash of the daemon, 41 to 72 of the recoveries took over 3 s. Some guests stayed out until the next fault. There were 6 to 29 dropouts in all, and no reading was wrong.
Idle guests beside the same loops are back in 0.33 s, and busy ones beside loops of 65% in 0.6 s.

**Likely cause.** Six guests and the daemon share a tenth of a core. The responders get past that, but the daemon's start does not, and no agent can raise its own vCPU.
[What was tried](../real-time-responders.md#what-is-left) cut the dropouts at 80%, but did not end them.

**Test.** tests/sim/live/test_crushed_hosts.py is expected to fail. A wrong reading there is a plain failure.
