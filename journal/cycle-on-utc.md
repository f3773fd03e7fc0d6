# A cycle on UTC or TAI keeps to the host's line

## The problem

Trials made beforehand, on release 0.5.0, found two gaps. Equal cycles on two hosts fired 412 µs apart while both were SYNCED, since each reference counts from its host's boot.
A loop written by hand on `cotime_from_utc` brought that down to 0.05 µs. But it lost 23 to 41 ticks at each clean restart of the daemon, and 2,066 in an outage of 2 s, and nothing logged it.
The cause is deliberate: a translation has [no bound from 20 ms after the daemon's last look](bugs/utc-wrong-while-the-daemon-is-down.md).

## Riding out a restart

A translation answers "what did the host's clock show?". A cycle asks "when do the other hosts fire?", and they go on along the line whether or not this daemon runs.
So the cycle has a rule of its own, in `Course`, and translations keep theirs.

The figures are from `CycleOnScale.RidesOutRestarts…`, in virtual time. It has 8 seeds with 20 outages each, of up to 400 ms. The clock swings by the whole limit, and many daemons die after a few looks.

| option | result |
|---|---|
| Let translations run on through an outage | Not tried again: that was the bug above |
| The cycle extends the newest publication, and keeps nothing | 975 to 2,657 untrusted ticks a seed. A daemon that has looked twice knows the rate only to about 10 ppm |
| **The cycle takes the newest look, and intersects its rates with those that earlier daemons proved** | None untrusted, and none outside its bound |
| Keep whichever line is narrower now | Rejected on paper. The young line is the narrower one just when it is about to be needed for longer |

The threads of a cycle share the course in two checksummed copies. Whoever sees a new publication first updates them, and nobody waits for that.

Live, at 1 kHz with a limit of 1 ppm, on a machine with a load of 70 to 100 on 32 cores:

| run | untrusted ticks |
|---|---|
| 20 kills and restarts (`utc_cycles`) | 0 of 2,100. The widest bound was 257 ns |
| 20 stops or kills, changing between 0.5.0's daemon and this one, four of them with 300 ms more of outage | 0 of 12,000, in each of three runs |

## What counts as a disruption

**A wrong guess:** that the daemon's count of steps would serve. The first live run then had 491 untrusted ticks in 4,801. The tests' stand-in for another host steers UTC but not `CLOCK_BOOTTIME`,
so the daemon counted a step at most looks. No kernel does that, but the count is the wrong question anyway: it starts again with each daemon, and it stops an axis for a step of 40 ns.
The cycle now compares each look with its own line. It is disrupted if the two bounds do not meet, or if the limit has been suspended.

After a step back, the schedule starts afresh. Keeping deadlines in order would leave the wait blocked for as long as the step.

| at a leap second in UTC | verdict |
|---|---|
| Give no tick in the repeated second | An axis would stand for a second, with no word |
| Run on, with deadlines that silently repeat | It breaks the order of deadlines with no sign, and a period that does not divide a second changes phase |
| **Treat it as the step that it is** | One rule. TAI is there for those who cannot stop |

## The descriptor

In the earlier trials a timerfd under epoll woke 29 µs late at the median. Waking 80 µs early and then spinning gave 0.2 µs.
The cycle learns that lead with the same estimator as its sleeps, from when the timer was due to when the wait is called. So it covers asyncio's slower way too.

The timer is set for the *following* tick before the spin. Setting it after the tick would put a system call between the deadline and the caller.

Three runs of the programs of the benchmark's row `loops`, with a load of 70 to 110, so the tails say little:

| loop at 1 kHz | median lateness, ns | p99, µs | CPU, % |
|---|---|---|---|
| plain waits | 157, 345, 362 | 14, 63, 164 | 13, 31, 36 |
| epoll | 227, 376, 278 | 18, 12, 20 | 17, 19, 21 |
| epoll, on UTC | 420, 515, 376 | 34, 79, 38 | 15, 22, 17 |

One binary, built against 0.5.0, ran plain waits alternately on that release and on this code. Its medians were 233, 186 and 186 ns, against 221, 208 and 201.

## Python

The worst gap between the languages was Python's lateness. Its main thread gave `signal.set_wakeup_fd` back after the tick. It now does so before the spin.

| median in µs, three alternating runs | to the reading that decides | to the caller's next statement |
|---|---|---|
| giving it back after the tick | 5.3, 3.2, 6.3 | 8.5, 5.3, 10.0 |
| **before the spin** | 0.44, 0.76, 0.24 | 2.4, 4.5, 1.1 |
| a spin written in Python, as the floor | | 0.4 to 0.6 |

The rest is probably the interpreter's cold code. A cycle that threads share keeps the old order: a thread that loses its tick sleeps again, and a signal from its spin must still end that wait.
