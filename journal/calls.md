# Responders that call each other, and the daemon's head start

## The problem

24 busy guests on four cores, beside real-time loops that take 90% of each, stayed out of SYNCED for seconds, and dropped out when the daemon restarted.
A trace of every knock showed why. The kernel gave each of a core's gaps to another thread, so an agent ran for some 50 µs once in 20 to 30 ms.
A [responder above the controllers](real-time-responders.md) woke by its timer about once in 2.4 ms, and knew nothing of those gaps. Most rounds knocked seven times, and met nobody.

## The options

| | |
|---|---|
| Wake by the timer as often as 5% of a core allows | Not built. We reckoned that it would hit one gap in five |
| Let a responder that gets its core call one on another | Kept. At the least priority it runs at the very start of a gap, whatever the loops' periods and phases |
| A short scheduler slice for agents | Tried once, before the calls: no gain |

The hold must last until the caller has gone to sleep and a guest has woken. One run each, with loops at 80% for the rounds and at 90% for the controller:

| hold, µs | rounds unserved | a controller is held up: median; 99th percentile, µs |
|---|---|---|
| 15, by the timer, as before | | 46; 102 |
| 20 | about 14% | 38; 76 |
| **25** | about 6% | 51; 113 |
| 30 | about 2% | |

Dropouts rank first, so **the aim of 50 µs is missed.** About 20 µs of each hold is the interrupt, the switches and the change of priority, under a hypervisor.

With the packaged weight and loops at 90%, in three alternating runs of `experiments/windows/compare.py` on a busy VM:

| | dropouts | last guest SYNCED after a boot, s | after a pause, s | after a restart, s | worst error, ns |
|---|---|---|---|---|---|
| before | 0, 0, 10 | 3.2 to 6.5 | 0.97 to 3.47 | 1.68 to 2.27 | 410 to 445 |
| calls and head start | 0, 0, 0 | 3.0, 7.9 and over 12 | 0.58 to 1.80 | 0.52 to 1.21 | 168 to 280 |

The boot is slower, since the calls take half of the little time that the loops leave. The two changes were not measured apart. These runs still had the last fault below.

## The head start

A daemon starts at the least real-time priority, until its responders run. A task that never yields would trap it there, so a guard ends the head start.

## What went wrong

- The guard first ended the head start after 250 ms, which a start on a tenth of a core can outlast. It now goes by CPU time.
- A responder that was called just before its own gap counted as punctual, and made no call. Its core's guests were hardly served. Its lateness now runs on through a call.
- The responders inherited the head start's priority without knowing it, and so had no bound until they were first raised. No test saw that, and one now does.

## What is left

The guests now mostly meet the daemon when they run, but they seldom run: 300 to 400 ms can pass between two rounds, and an agent's start takes seconds.
With no weight, the old daemon's end and the loading of the new one are starved too. An outage of 0.3 s then lasted 1.2 s or more, and there were 0 to 10 dropouts with loops at 80%.

## Turns and calls in full, at 96a5feb

A responder that wakes over 200 µs late, while some guest's rounds have found none for 16 ms, [takes real-time turns](../docs/guide/rollout.md#beside-real-time-vcpus) if it may.
A turn outranks only normal tasks. It ends after 500 µs, and is paid for with four times as much sleep. Up to 7.8 ms of earlier sleep counts towards that.

If even that responder wakes so late for a quarter of its turns, a controller is in its way. For the next 5 s the responders then *call* each other, whenever a guest is between 1 and 500 ms late.
A responder gets its core just as the controller there rests, which is when that core's guests can run. It gives the responder on the next core a priority above the controllers, and goes back to sleep.
That one answers for 25 µs, and then gives its core back. A responder is called about once a millisecond at most.
A guest may be on a core that the daemon may not use. So if one stays unserved for 125 ms, every third answer of the next 5 s is put off by up to 1.4 ms.

| a responder then | |
|---|---|
| holds up a real-time task | only if such tasks keep it from a guest. Then for 25 µs of its own work at a time, plus the kernel's switches, and for under 5% of its core. On a host that is itself a VM, that typically comes to 50 µs, and to 110 µs once in a hundred times |
| runs ahead of normal tasks | for 500 µs at a time, and on average for under 20% of its core. After a rest it may take half for about 5 ms, so responders that share a core can fill it for about 10 ms |
| tries normal priority again | 2 to 3.5 s after a guest last went unserved, or 5 s later if it had to hold up real-time tasks |

Beside a 1 kHz controller, the responders take about 3% of the core out of its sleep, and delay its work by 3% more. If that leaves normal tasks under 5%, Linux stops the controller for up to 50 ms.

A responder that polls, or that `cpu` ties to a core, takes no priority, since that core should be its own.
The daemon's main thread, which admits guests, has priority 1 from its start until it serves, and again for 100 ms at a time while it is overdue.
