# A crowd's lifted rounds kept the daemon from every core

**Found by** the author of the daemon's fixes. No release had this bug, which came with [the rescuer's deadline](../rescue-deadline.md).

**How it showed.** 96 own oscillators shared four cores with loops of 1 kHz and 80%. The responders waited 15 to 25 ms for a core, and thousands of SYNCED readings in 10 s had no SYNCED UTC. No guest dropped out.

**Cause.** A round there could be 48 ms late, where 0.8.0 allowed 200. That limits how often each guest is rescued, but each lift lasts for several rounds, and the loops leave only a fifth of the core.

**Fix.** The promise for a jump gives way with the square of the guests to a core. It is unchanged up to nine, and at 48 it leaves only the margin's eighth. Such readings fell from 2,494, 2,263 and 3,721 to 0 and 0.

**Cost.** In such a crowd [a jump shows as late](own-oscillator-is-wrong-for-longer.md) as it did in 0.8.0.

**Test.** `RescuersDeadline.LeavesEachGuestOfACoreAMillisecondAsFarAsTheMarginAllows` holds the deadline. No test runs the real crowd.
