# Using a free core: two changes that lost

**Not kept.** The daemon still has [responders that call each other](calls.md).

## The problem

Take 24 guests beside 1 kHz loops of 90% on four cores, and give the daemon a fifth. Three of its four responders still sit on the loops' cores, and [call each other](calls.md). Each loop is held up for over 50 µs about 300 times a second.
Confined to the fifth core, the daemon causes under 15 of those. But an agent's round then still costs 120 to 230 µs, against a target of 15.

After [the meeting](meeting.md), we took its ideas singly, on the four responders. **Neither is in the product.**
The rows are three runs of `round/loops/lane` or `round/isolated/lane` on a VM with 32 vCPUs, where several cases ran side by side. Compare rows only within one table. No run had a dropout.

## Preferring the free core

| | hold-ups over 50 µs, a second | rounds a second | CPU in all, % |
|---|---|---|---|
| as it is | 352, 302, 286 | 45, 57, 64 | 66, 66, 66 |
| responders move to the free core, and go back once a guest is unserved for 125 ms | 265, 89, 101 | 38, 68, 74 | 62, 64, 66 |
| they stay, and only look at the booked times. All calls return for 1 s once a guest is unserved for 31 ms | 288, 270, 285 | 42, 59, 59 | 64, 65, 66 |
| ... for 250 ms, after 125 ms | 194, 44, 91 | 37, 44, 49 | 60, 60, 62 |
| ... and never return | 13, 10, 10 | 32, 47, 42 | 55, 61, 60 |

**A guest may share the free core,** and only a responder elsewhere can meet it. The daemon cannot tell that guest from one that its controller has cut off a few times. So it must come back on a guest's word, and false alarms then undo most of the gain.
The move has a further fault: the main thread looks only every 250 ms, so that guest would go unchecked for up to 375 ms.

The last row lost rounds, probably because the free responder had been raised, which limits it to a fifth of its core. [The patch](../experiments/meeting/free-core.patch) keeps it at normal priority.

| | hold-ups over 50 µs, a second | rounds a second | an agent's round, µs | the daemon's CPU, % |
|---|---|---|---|---|
| as it is | 306, 319, 312 | 40, 64, 60 | 535, 216, 229 | 39, 34, 33 |
| the patch | 139, 203, 178 | 77, 106, 104 | 152, 97, 91 | **110, 107, 103** |
| the patch, on a later and quieter VM | 91, 60, 66 | 105, 94, 98 | 78, 105, 94 | **107, 105, 108** |

Guests on the free core saw a jump about as soon as before: in at most 8 to 16 ms, against 8 to 14, beside loops of 1 kHz and of 100 Hz.
**But the daemon spent a whole core, and we did not find out why.** We blamed an answer to a call that never ended once its responder had lost its priority. That bug was real, but the last row has its fix.
One run of the test in which a guest books and never comes also took a core, with both patches and before that fix. A profile of the free core is the next step.

## Listening until the guests have come

The daemon is confined to the free core here.

| | an agent's round, µs | rounds a second | the daemon's CPU, % | in all, % |
|---|---|---|---|---|
| as it is | 302, 217, 230 | 53, 70, 66 | 19, 28, 26 | 57, 64, 62 |
| it listens while a guest is under 0.3 ms late | 241, 173, 196 | 63, 80, 75 | 23, 31, 30 | 59, 65, 65 |
| ... under 1.5 ms | 144, 99, 103 | 88, 105, 103 | 30, 33, 34 | 61, 58, 60 |

So listening halves a round's cost and gives 60% more rounds, for the same CPU time in all. An agent that spins uses up its core's gap, and so makes its neighbours later.
A fixed span would be wasted where guests come at random. [The patch](../experiments/meeting/vigil.patch) therefore keeps an account, in which each guest that comes earns 150 µs of listening.

| | an agent's round, µs | rounds a second | in all, % | 24 busy guests on 8 cores: in all, % |
|---|---|---|---|---|
| as it is | 206, 206, 143 | 72, 70, 90 | 66, 61, 64 | 59, 58, 57 |
| both patches | 112, 203, 78 | 99, 69, 116 | 65, 59, 65 | 61, 57, 61 |

The account did not always get going, and it was never measured without the other patch. It is the more promising of the two.

## What limits the round

Even with a daemon that never slept, a round took 78 µs or more. An empty wake-up costs 13 to 28 µs on these VMs, a spot check 20, and each eighth round 100. That makes 45 to 60, so no way of meeting reaches 15 µs here.
