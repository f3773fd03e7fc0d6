# A cell of three hosts

## The problem

The target is that no control cycle is lost to the time service through any one failure, on three hosts of 24 controllers. No benchmark counted that. The manual named one of the five things that such a cell needs, and nothing checked them.

## The benchmark

`scripts/bench cell` runs three daemons, 72 agents and 72 axes on one machine. An axis fires on TAI, and translates four stamps after each tick. A cycle is lost if its tick is untrusted or a stamp is not SYNCED on TAI. Every tick and every bounded translation is checked against its host's clock.
No core is isolated, so lateness and hold-ups are not counted here. [Another row](lost-cycles-benchmark.md) counts those.

Each host's system clock is a preloaded mock. Its whole course is worked out beforehand, by a PI servo that follows a wandering grandmaster through noise. So the daemon and the checker read one unchanging function, and the mock works with any release. The limit is 1 ppm.
We weighed a live servo that writes shared memory. The checker would then need its history, and could race with it.

The harness had two faults of its own. The first mock steered `CLOCK_BOOTTIME` and not `CLOCK_MONOTONIC`, which a daemon rightly took for a suspend. And guests that booted at the failover inherited the harness's real-time priority. They alone lost cycles, since they woke before the daemon after each stall of the machine.

## The figures

The releases ran in turn, on a 32-core cloud VM that was overloaded by other work, at loads of 40 to 260. 0.8.0 was d0be3a79, with a standby. State folders were in memory. Each cell lists its runs in order.

| cycles lost to | own oscillators, 8 cores, 333 Hz: 0.8.0 | 0.7.0 | shared, 3 cores, 125 Hz: 0.8.0 | 0.7.0 |
|---|---|---|---|---|
| no failure | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 |
| the grandmaster's loss for 8 s | 0; 0; 0 | 0; 0; 0 | 0; 2; 0 | 0; 0; 0 |
| the daemons' crash | 0; 0; 0 | 1,441; 1,062; 1,389 | 0; 0; 0 | 506; 268; 662 |
| their upgrade | 0; 1; 0 | 1,373; 1,121; 1,248 | 0; 0; 0 | 812; 595; 1,081 |
| their hang of 3 s | 0; 0; 0 | 71,227; 73,333; 72,097 | 0; 0; 0 | 26,001; 25,386; 24,373 |
| their absence of 5 s | 0; 0; 0 | 118,720; 121,801; 121,189 | 3; 2; 0 | 39,571; 42,285; 44,255 |
| the standbys' crash | 0; 0; 0 | | 0; 0; 0 | |
| an agent's crash | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 |
| a host's death | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 |
| **in all** | **0; 1; 0** | **192,761; 197,317; 195,923** | **3; 4; 0** | **66,890; 68,534; 70,371** |
| of so many thousand cycles | 939; 838; 981 | 976; 979; 976 | 357; 364; 370 | 353; 375; 370 |
| seconds from the death to the last moved axis's first cycle | 0.61; 0.66; 0.49 | 0.52; 0.44; 0.59 | 3.0; 2.9; 2.0 | 2.0; 1.2; 1.4 |

No translation or tick was outside its bound in any run. Two earlier runs of 0.8.0 on own oscillators, with state on disk, lost 0 and 18 cycles. A third ended in [a standby that spun](bugs/standby-responder-spins-for-ever.md).

**The failover was slower than 0.7.0's in five pairs of six,** most on three cores. It boots 24 agents and 24 axes at once on cores that are nearly full, and those cores also run the standbys. We have not traced it.

Later, three runs on own oscillators had the machine to themselves, side by side on 8 cores each. By then a responder could [take over from one that lost its core among the pages](standby.md#stale-writes). They lost **0, 0 and 0** of 1.05 million cycles, and the last moved axis was back after 0.51 to 0.54 s.

## Why cycles were lost on the overloaded machine

Every cycle that 0.8.0 lost had a trusted tick, and a stamp whose translation was unbounded. That happens once the newest look at the system clock is 20 ms old. Looks come every 7.8 ms, so a stall of 12 ms can be enough.

| lost | what the logs show |
|---|---|
| 18, and the 1 in the table | Each came as a stall of the axis's own core ended, of up to 107 ms. The machine had stopped, and the axis ran again before the daemon did. That cycle was long overdue in any case |
| 3, in an absence | The standby served alone, and the daemon later logged a gap of 21 ms between two of its looks |
| 4, of which 2 with both processes running | No gap was logged at that time, so the looks were on time and those guests' pages got them late. A responder that loses its core between the look and the pages would do that. We have not proved it |

A stamp could keep a bound through a longer gap by the steering limit, as a cycle does. But it would then be wrong for longer after a step, which [the promise of 20 ms](../docs/reference/utc.md#steps-and-broken-limits) forbids. A real cell gives the daemon cores with no controller, and this machine could not show what that is worth.

## The settings for chronyd

A limit costs less than we had feared. A stamp's median bound on TAI was 218 ns at 1 ppm, 313 at 10, 404 at 30 and 656 at 50. So the manual says 10, which leaves room for a chronyd on software timestamps. It shortens a cycle's ride-through with neither process from 0.6 s to about 60 ms, which the standby makes bearable.

We followed the manual's steps 1 to 3, 5 and 6 on two emulated VMs, a time server and a host that was its own guest, with Debian's chronyd 4.3 steering the clock. The link's round trip was 0.8 ms, with some 50 µs of jitter. The server was then cut off for 30 s. Both runs counted no breach.

| chronyd polls | its estimate of the frequency moved, within 10 s |
|---|---|
| every second, with 32 samples | by 14 ppm, when a real-time load began |
| every 4 s, with 64 samples | by under 0.5 ppm, once it had settled |

**The first run broke the limit, and cotime did not notice.** The change was gradual, and an emulated daemon's looks are wide. `maxslewrate` does not limit such a change. So the page asks for 64 samples, and has the reader check chronyd's `Skew` under load, which was 3 to 10 ppm in that run.

## The doctor

Nothing tells the doctor that a host is part of a cell. A warning for a missing `may_change_epoch` would stay for ever on a single host that only wants UTC. So one line always names what a cell would lack, and `--cell` makes each lack an error.

It asks `chronyd -p` for the settings, since only chronyd knows its includes. It finds a `cotime run` by that command's shared ledger, which holds the schedule in every release. It cannot see the timescale of a program that calls the library, and says so. A host with no guest has no region in which to show its settings, so it does not pass.

An unmarked move looked like a changed reference, since both show as another timescale. But a daemon that changes a region's timescale raises an alarm there first. So another timescale with no alarm, or with another kernel's boot id, now counts as `unmarked_pause`.
Our first form compared with the announcement that the agent had last read, and failed its test: a spot check reads the new one first. It now compares with the host of the last published model.
