# Can a newcomer read the promises?

This is a model's reading, before release 0.8.0. The model took the part of a controls engineer, and had seen nothing else of cotime. No person was asked, and nothing was run.
It read [the promises](../../docs/reference/promises.md) alone, as of 8750a666, and wrote its answers down. Only then did it read the README, the pages on the standby, holdover and UTC, and the guides to cells and VMs.

## The answers, unedited

**(a) The daemon dies.** With the packages' standby, my controller notices nothing. But no VM that starts or arrives is served, and a fault of the reference is not recovered from, until the daemon is back.
With no standby, I stay SYNCED for 30 s on a shared oscillator, or 0.4 to 1.5 s on my own. A TAI cycle lasts about 0.6 s at 1 ppm, and translated UTC 20 ms.
Then my wait returns `COTIME_UNTRUSTED` each period, and I must stop the axis myself. Within 3 s of the daemon's return the cycle goes on unasked, so I must latch the stop myself.

**(b) The VM is moved.** The controller freezes and misses ticks. It wakes to HOLDOVER with no bound, and an untrusted cycle. Within 3 s it is SYNCED in a new epoch, ticking with the new host's guests. If the new host's time is over 1 s behind, it stays untrusted until I consent.

**Beforehand** I need: libvirt (which I take to set the marker with no setup from me) or `cotime launch`; a running daemon on the new host; `may_change_epoch = true` on the hosts; my controller in the group `cotime`; `cotime qualify --vm` for the 30 s; `steering_limit_ppm` for TAI; and code that stops the axis. I cannot tell whether I must "vouch" for anything.

**Read twice, or not understood:**

1. "guests do not recover until then": until when? And how does a reference "fail"?
2. "the host's clock" is the reference, but the host also has a "system clock". Are they two clocks?
3. "Those need the host's `steering_limit_ppm`": what are "those"? Later "the reference is not steered", yet there is a steering limit.
4. "stays trusted" against "stay SYNCED": is there a difference? Why does a TAI cycle last 0.6 s when TAI readings last 20 ms?
5. "the times in the first two rows": which column?
6. "move a VM only while its machine can bear that": the host, or my machine tool?
7. "a cycle on TAI keeps its old schedule, as closely as...": and a cycle on the reference changes phase?
8. "for each pause of an emulated one": even under libvirt? What is "emulated"?
9. "After a marker that carries the host's time, its *date*, nobody reads below...": read three times. "Handle" is never defined.
10. "under the same name and identity", "displaced it": whose, and from where?
11. "can put the clock at most 67 µs ahead of where it was, or of the reference if that is later".
12. "clock page", "ceiling", "region", "envelope", "round" and "vouched" are used before they are explained.
13. "the host states its rate": the rate of what?
14. "A long outage has interrupted a recovery... gives that back at half speed... twice the gain": not understood.
15. "Some file is left that records the latest time read. None is left if...": read three times.
16. "The same happens" (shared oscillator): the same as what?
17. "A breach that it cannot see leaves them within their bounds": who are "it" and "them"?

## Verdicts

| answer | verdict |
|---|---|
| (a) | Right, but incomplete. It missed that a standby which starts while the daemon is dead serves nobody |
| (b) | Right |
| Beforehand | **Wrong that libvirt needs no setup.** The VM needs `cotime attach` and a cold restart, which the page never said. It also missed the TSC's frequency, the daemon's restart after `may_change_epoch`, the cell's setup for TAI, and the marker for a direct `loadvm`. Under libvirt the host vouches for a KVM guest |

The page now says these things, and has new wording for the 17 points. It also names the third status, UNSYNCED.

## Where the pages disagree

These were left as they are.

- "The daemon may fail" holds "while its standby runs". The [standby's page](../../docs/reference/standby.md#running-it) has three exceptions: a standby not yet briefed, a restart with another reference or steering limit, and a daemon with another layout of notes.
- [Holdover](../../docs/reference/holdover.md#knowing-ahead) also counts some changes of settings, and the end of vouching, as disruptions. "SYNCED lasts as long as it said" does not list them.
- The promises say that the daemon or the standby sees a withdrawn TSC. The [guide to VMs](../../docs/guide/virtual-machines.md#what-else-can-move-a-tsc) names only the daemon.

## Against the text of aa4235be

All nine promises and every assumption are still there, with the same figures. Four things differ:

- The page's definition of a disruption now includes a fault of the reference and a lost file, as the glossary's already did. Read alone, "SYNCED lasts as long as it said" thus has more exceptions.
- It now admits that an own oscillator can be wrong for longer on a crowded host.
- It now admits that the first epoch's id can come back if the agent stopped within about 1.8 s of a boot.
- The limit for a wrong stated rate had covered any late rounds, and had come to cover only outages. That is restored.

## The README

- It does not say which program is the daemon and which the agent, or what `--regions`, `--state` and `--clock` are.
- "Try it" needs the demo's build, and starts no standby. `kill %1 %2` assumes an interactive shell with no other jobs.
- "A pause" in the promises and the figures does not say that a plain pause under KVM needs no recovery.
- The row with three times and three goals is hard to match up, and "Control cycles of a million that three hosts lose" took two readings.
- It never says that a moved VM may wait for consent.
