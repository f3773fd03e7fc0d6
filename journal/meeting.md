# How guest and daemon meet: a meeting by manners, which lost

**Not kept.** The daemon still has [responders that glance](responders.md).

**The product still has the four responders of 0.7.0.** We built a replacement, ran it for half an hour on main, and took it out again. [The decision](#the-decision) is at the end.
It is [a patch](../experiments/meeting/manners.patch), whose change to `docs/internals/protocol.md` has its rules.

## The problem

In 0.7.0 a round of 24 busy guests on 8 cores cost 183 µs, and about 70% of that was daemon and guest looking for each other. The daemon had four responders that [glanced](responders.md), [lingered](lingering.md) and [called each other](calls.md).
A trial made beforehand had a daemon that listened until each guest had come. It won where guests came on time, and in crowds. For a few busy guests it spent a whole core, or saved only a quarter.

All figures here are from an AMD EPYC VM under Linux 7.3, whose other cores were compiling throughout. **An empty wake-up cost 25 to 40 µs there,** against 5 to 9 on a quiet machine. Most are of one run of 2.5 to 3 s, so only large differences mean anything.
No reading was wrong in a run that checked them. New agents also make [spot checks](../docs/internals/synchronization.md#6-check-more-often-than-you-measure), unless a row says otherwise.

## The roofline

A round needs one wake-up of the guest, at a cost of w, and both sides running for one exchange. A guest that comes on time adds only its share of the daemon's listening, which is a place of 16 µs.
For guests that come at random, at a rate r, there are three ways to meet:

| way | cost | for r = 2,000 a second and w = 25 µs |
|---|---|---|
| the daemon listens | a core | 100% |
| it looks every P, and the guest spins | w/P + rP/2, at least √(2wr) | 32% |
| it looks every G, and the guest sleeps until then | w/G + rw | 10% at G = 488 µs |

The guests' first wake-ups come on top, with 5%. So do their bursts and other threads, with 7%, and the daemon's listening at the points, with 5%. That makes a floor of about 27% on that machine.

## A bare model first

[An earlier trial](responders.md#a-bare-model-first) had found that a late guest must not sleep, since only 42% of its rounds were served. We tried again with no daemon: 24 sessions on 8 full cores, each with a loop and a thread that only wakes.

| | on time for its booking | for the next point | wake-ups a round |
|---|---|---|---|
| a grid of 250 µs | 6% | 97% of the rest | 1.97 |
| ... with a short slice for the agent | 10% | 91% | 2.01 |
| a grid of 1 ms, with that slice | 9% | 70% | 2.70 |
| a grid of 488 µs, on a core that a responder wakes on | 29% | 34% | 3.2 |

So a guest that has just been given its core does keep it, for a short while. 63% of the late ones came just after the kernel's tick.
The last row was the same with a responder of the default slice, of a 1 ms slice, and of a real-time priority. We had guessed that its short slice was to blame, and that was wrong.

## What we built

A booking also says in what *manner* the guest will come: promptly, late but able to sleep until a point of a grid, or late and starved. Two responders listen for the first kind, and look for the others at the grid's points.
The reasons for that shape are these:

- **The guest chooses its manner, and learns it from outcomes.** Only it knows how late it woke. The daemon announces nothing, so one rule serves a daemon of 0.7.0 too.
- **The grids are fixed in the host's time.** So responders promise each other nothing, and share only hints. A second process could keep the same agenda.
- **The daemon finds a free core by experience.** Its unit has `ProtectProc=invisible`, so it cannot list the real-time tasks. The doctor can, and does.
- **The fallback is a timer.** A responder that is kept waiting even at priority 1 takes turns of 25 µs above the controllers, 0.7 to 1.1 ms apart.

## Each step

24 busy guests with own oscillators on 8 cores, with the packaged weight. The figures are % of a core.

| | daemon | agents | in all |
|---|---|---|---|
| 0.7.0, two runs | 24, 25 | 45, 47 | 70, 73 |
| the new daemon, with agents that spin and make no spot checks | 29 | 40 | 68 |
| and guests that sleep, with spot checks | 24 to 30 | 28 to 30 | 52 to 60 |
| and only the coarse grid where most sleep | 12 | 50 to 53 | 62 to 65 |
| and a record for each responder's points, with up to ten tries | 13 to 16 | 31 to 36 | 47 to 49 |

One later pair of runs of `round/24-own/lane` gave 41% against 65%, at 81 rounds a second against 103.

The 18 guests on other cores slept from the first, and waited 1 to 5 µs for their answers. **All the trouble was with the six that share a responder's core.** They gave up sleeping, and their fine looks then spoiled every later try.
With the coarse grid alone they spun for 400 µs a round. Changing sides at each miss halved their success, since one side can never meet them.

| other hosts, 24 guests | 0.7.0 | new | |
|---|---|---|---|
| idle and free to move, own oscillators | 66 | 34 to 48 | before the later steps |
| idle, each tied to a core | 102 | 48 | 132 at first: see below |
| ... with agents of 0.7.0 | 102 | **126** | |
| idle, shared oscillators | 6.1 | **7.2** | half of the guests had taken to sleeping |
| busy, shared oscillators | 8.2 | 8.3 | |
| beside 1 kHz loops of 80%, with a free core | 96 at 63 rounds a second | 76 at 85 | the daemon takes no priority, where 0.7.0 took 98 |
| beside loops of 90%, with no free core | 51 at 55 | 48 at **17** | no dropout in either |
| 256 on 4 cores, shared oscillators | 56 | 57 | |

## What went wrong

- **Two guests can hold up both responders.** Each wakes on a responder's core, preempts it and spins, and nothing makes the kernel choose again. All the guests then wait 1.2 ms. With four responders that was rare.
  A long spin now ends a guest's promptness, so it sleeps until the other responder's point. Agents of 0.7.0 cannot, and pay for it until they are upgraded.
- **A failed meeting first counted against sleeping.** So the victims of that jam stopped sleeping, and joined it. Only a missed point counts now.
- **Listening only for guests that had proved prompt fed a spiral** beside heavy loops. A guest that missed the looks spun through its core's gaps, which made its neighbours late. So a starved guest is waited for too.

## What limits the misses

- **24 busy guests take two thirds of 0.7.0's CPU, not half.** The six on the responders' cores still need three or more wake-ups, or spin. A free core would end that.
- **An agent's round beside loops was far over 15 µs,** since the wake-up alone cost more on that machine. Its median check waited 2 µs for the answer.
- **A crowd at 8 Hz gains nothing from the meeting.** Its median guest waits 2 to 6 µs, and the rest of its 130 µs is a cold round.
- **Where every core has a controller, guests get a third of the rounds that the calls gave them.** A timer hits a gap of 100 µs about one time in five, and a call came at its very start.
  With busy guests too, one run of `goal-own/loops/busy` took 2.3 s after a pause and 2.8 s after a restart, against 0.9 and 1.1 s. **It had one dropout, where 0.7.0 had none.**
  Two attempts to mend that are below.
- **With no weight and no priority, 256 guests on 4 cores boot more slowly:** in 2.4 to 3.4 s, against 1.9 to 2.4. Somewhat fewer rounds are served, and the last guests feel that. We did not find out why two responders do worse than four there.

**A free core does not always keep the daemon below the controllers.** On a VM that lost 12 to 19% of its time to its own hypervisor, we ran the daemon on three cores, with 1 kHz loops of 50% on two.
The second responder took priority 98 on a loop's core for seconds at a time, in three runs of three. Those of 0.7.0 stayed at 1. The loops still had no more hold-ups than with 0.7.0.

## Size

The files for the schedule, the responders, their ports, server and priority had 1,867 lines in 0.7.0, and have 1,966. About 85 of those choose the cores, which is new.
**So the code did not shrink.** The responder and its priority lost about 130 lines, and the guest's manners took as many.

## What the testers found

It passed the tests that its author ran. Three larger trials then showed that it was worse where it matters most.

| | 0.7.0 | spot checks, with 0.7.0's responders | and manners |
|---|---|---|---|
| 4 own oscillators beside 350 idle guests on 4 cores: the longest that a jump stayed SYNCED and wrong, ms | 19, 51 | 5, 7 | **241 to 681** |
| a boot of 4,096 shared on 32 cores, s | 8.7 | 7 to 10 | **over 20 in six runs of six,** with 300 to 900 guests dropping out |
| a boot of 1,024 own on 8, s | 2.9 to 3.0 | 2.7 to 3.1 | **5.0, 5.2** |
| a controller on every core, and busy guests: dropouts | 0, 4 | 0, 0, 0, 0 | **2, 3** |
| ... SYNCED after a pause, s | 0.7, 1.7 | 0.7 to 1.2 | **2.2, 2.3** |

The 0.7.0 run with four dropouts, and one of the two with manners, came while the machine was overloaded.

**The likely cause of the first three rows** is that a responder polls only the lanes that are due. One of 0.7.0 polls them all whenever it is awake.
A guest whose round was missed has not paid for its next booking, so that is never read. Only the sweep, once in 7.8 ms, can then see its knock of 250 µs. A guest whose counter has jumped ahead knocks early, and is not due either.
That is from reading the code. It is not proved, since [going on round all the lanes](../experiments/meeting/rove.patch) left the first row at 312 ms. Nor did it help to drop the coarse grid (512, 544), to listen while hindered (355, 679), or to rise sooner (415).

For the hosts with a controller on every core we tried two fallbacks. Each row has two runs of `goal-own/loops/busy`.

| | dropouts | boot, s | pause, s | restart, s | the daemon's CPU, % |
|---|---|---|---|---|---|
| 0.7.0's calls, with spot checks | 0, 0 | 4.1, 4.3 | 0.7, 0.9 | 1.3, 1.6 | 19 |
| [a responder waits for its core's gap, and then moves to the next core](../experiments/meeting/hop.patch) | 7, 7 | 5.7, 16 | 3.6, 4.2 | 2.4, 8.9 | 16 to 19 |
| [the two responders call each other in every gap](../experiments/meeting/calls.patch) | 0, 1 | 6.9, 8.6 | 1.0, 1.1 | 1.1, 1.6 | 27 |
| ... each at most once in 720 µs | 1, 1 | 6.4, 7.9 | 0.8, 1.0 | 2.2, 2.4 | 15 |
| ... and sleeping for 300 µs after a call | 8, 12 | 6.3, 19 | 7.8, 11 | 2.8, 11 | 9 |

We think that a move takes too much of a gap of 100 µs. Only the calls came near, and with them the new code would have been the old with a grid added.

## The decision

These are its gains, in alternating runs on the same loaded machine.

| | 0.7.0 | spot checks | and manners |
|---|---|---|---|
| 24 busy own on 8: CPU, % | 65 | 51, 58 | 42, 44 |
| 24 beside loops, with a free core: CPU, % | 66 | 65, 67 | 77, 81 |
| ... rounds a second | 38 | 38, 40 | 76, 94 |
| ... hold-ups over 20 µs, a second | 320 | 312, 339 | 11, 71 |

Right answers and dropouts rank above hold-ups and CPU, so it went. Three of its parts stay, since they need nothing else: the daemon leaves isolated CPUs, takes any number of CPUs, and the doctor asks for a free core.

**Our mistake was the order of the trials.** The design was tuned on 24 guests, and first met a crowd after it had landed. The next attempt should begin with the boot of 4,096 and the 350 idle neighbours.

Two of its ideas are worth taking one at a time, on today's responders:

- A responder that leaves a core on which it is kept waiting. Most of the fall in hold-ups probably came from that.
- A late guest that sleeps until a point, and does not spin. That is the only way we know under the 32% of the roofline's second row.
