# On an overloaded host, the agents' rescuers starved every guest for good

**Found by** a stress test with 1,280 idle guests on two cores. They were processes with own oscillators, and had the right to a real-time priority.

**Promise.** An overloaded host gets fewer rounds, not more.

**How it showed.** No guest was SYNCED, and none came back. The rescuers took nearly all of both cores, at priority 99, and so outranked the daemon too. Every bound was true.

**Cause.** A rescuer takes any late thread for one that a controller starves. Nothing limited the sum over the guests, so the rescuers starved one another's agents, and then tried again at once.

**Fix.** A turn above any controller can fail to get the timing thread its core only if other rescues fill that. After two such turns in a row, the rescuer rests for 1 s after each rescue.
That ends when a turn is needed and works, which shows a controller, or after a minute in which the agent has kept time.

We did not size the rest by the number of guests. A daemon that is confined to a few cores makes a host look crowded, and a guest with a core and a controller of its own would then have lost its rescues.

| 1,280 on 2 cores, after a real-time task has held both for 2 s | guests SYNCED at the last look | the rescuers' share of the cores, % |
|---|---|---|
| before, three runs | 0, 0, 0 | 91, 81, 95 |
| **the fix,** in turn with those | 218, 392, 104 | 14, 20, 18 |
| the rest ends after one second of keeping time, one run | 240 | 16 |
| no rescuers, one run | 896 | 0 |

**What is left.** Such a host no longer stays without a SYNCED guest, but it does far better with `rescue_priority = 0`. Our guess is that the rescuers which have never failed still fill the cores, up to the point at which they would.
That breaks the promised 3 s, and is listed with [the crowd that boots late](crowd-boots-late.md).

**Tests.** `RescuePolicy.GivesWayOnceOtherRescuesHaveFilledTheCore`, and the two beside it for when it must not. No test runs the real crowd, which holds up the whole machine.

**Later,** [the rescuer's deadline](../rescue-deadline.md) sized both the slack and the rest by the guests to a core, and counted a VM as alone. So a long stall of one guest's core no longer makes its rescuer rest for a second.

These are plain boots of 800 idle own oscillators on two cores of a busy VM, in alternating runs. The guests were counted six times, from 6 to 16 s after their start.

| | SYNCED at the second count; at the last | the rescuers' share of the cores, % |
|---|---|---|
| 0.8.0 | 673; 799, and 116; 702 | 8.1, 19.9 |
| the deadline | 762; 795, and 797; 799 | 3.5, 1.6 |
| no rescuers | 800; 800 | 0 |

So they do less harm, and still some.
