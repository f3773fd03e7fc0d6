# Busy guests beside real-time loops of 80% or more are late, and drop out

**Found by** the author of the [real-time responders](../real-time-responders.md). **Open.**

**Promise.** SYNCED returns within 3 s on a host with no idle core, and no guest leaves it for a fault that is not its own.

**How it shows.** 24 guests with own oscillators each run an endless loop, on four cores. A real-time loop takes 90% of every core, and the daemon may take a real-time priority but has no weight.
The boot takes over 3 s in every run, and guests drop out when the daemon crashes. No reading was wrong.
With the packaged weight, three runs had no dropout, and every guest was back within 1.8 s of a pause or a restart. But the boot took from 3 s to over 12.

**Cause.** Six guests and the daemon share a tenth of a core, and no agent can raise its own vCPU. With no weight, the old daemon's end and the loading of the new one are starved too.
[The responders' calls and the daemon's head start](../calls.md) reach neither.

A trace on a busy VM gave the sizes. The loops really take 93%, so a normal process gets 0.6% of a core, in slices of 70 µs on cold caches.
The daemon's end needed 3.5 ms of CPU time, and took 0.4 s. Loading it needed 15 ms before it could take a priority, and took 2.4 s. An own oscillator's margin is 1.6 s at most.
Only whoever starts the daemon can speed that up, as the packaged weight does.

The weight is not always enough. With loops at 80% on a very busy VM, three runs with it had 2, 0 and 14 dropouts, most of them far from the restart. In a like run, only 3 to 10% of the calls met a guest.
[Fewer calls and longer ones](../hold-ups.md#what-lost) did no better.

**Test.** tests/sim/live/test_crushed_hosts.py is expected to fail. A wrong reading there is a plain failure.
