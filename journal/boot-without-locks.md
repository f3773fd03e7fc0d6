# What a crowd's boot would gain without its locks and side work

**Not kept.** None of these cures was built, and the runs had [a meeting that was taken out](meeting.md).

**The problem.** A [trace](where-the-time-goes.md) showed that a start is mostly blocked on the lock of the regions' folder, and that side work takes more of the cores than the rounds do. The targets are 2 s for 1,024 own oscillators on 8 busy cores, and 3 s for 4,096 shared ones on 32.

Before building any cure, we left each suspect out altogether, which bounds what a cure could gain. The switches are in `experiments/agent_start/leave-out-locks.patch`, and `boot.py` beside it boots the host.
The build was 45f2c747, which has [the new meeting](meeting.md). That was taken out afterwards, and we did not repeat these runs without it. The machine had 32 quiet vCPUs, and the guests had no ring.

## 1,024 own on 8 cores, in two runs

| left out, or changed | half SYNCED, s | last SYNCED, s | an agent's CPU time by then, ms |
|---|---|---|---|
| nothing | 3.32, 3.26 | 5.02, 5.19 | 28, 28 |
| every search for a missing name in the folder | 2.49, 3.23 | 3.92, 4.77 | 22, 29 |
| the start asks for a slice of 0.1 ms, to get its core soon after a wait | 2.89, 2.25 | 4.92, 3.93 | 28, 20 |
| ... of 30 ms, to keep its core while it holds a lock | 3.19, 2.37 | 5.85, 4.31 | 35, 25 |
| locking the code | 2.02, 2.84 | 6.66, 4.62 | 38, 26 |
| all services, the log and the locking, for the first 6 s | 2.54, 2.52 | 4.57, 3.63 | 23, 18 |
| the searches, the copy of the folder's record, the mount and `shmget` | 2.10, 1.43 | 5.08, 6.58 | 31, 43 |
| the last two rows together | 1.41, 1.79 | 7.46, 3.94 | 34, 21 |

In the boot of 6.58 s, 506 guests dropped out. No other had a dropout.

## 4,096 shared on 32 cores, in one run each

No boot ended within 20 s.

| left out, or changed | half SYNCED, s | an agent's CPU time in 20 s, ms | guests that dropped out |
|---|---|---|---|
| nothing | never | 125 | 301 |
| the watchdog had its old rule | 20.4 | 134 | 872 |
| the searches and the record | 16.2 | 140 | 592 |
| the record, and a slice of 0.1 ms | 14.1 | 132 | 908 |
| the searches, the record, the mount and `shmget` | 15.8 | 145 | 916 |
| those, and all side work for 6 s | 14.5 | 145 | 896 |

## What follows

**Both targets are missed, and both boots are slower than at c2c95529,** where they took [about 3 s, and 7 to 10 s](idle-agent.md#at-full-size).

Our guess, that the convoy on the folder's lock decides the boot, was wrong for this build. Without the locks and the side work, half of the 1,024 are SYNCED twice as soon, but the last is no sooner.
Among 4,096, the agents use 25 to 29 of the 32 cores, of which their starts explain under two. So the rounds limit both boots, and we built none of the cures.

The benchmark's own case agrees. One run of `round/1024-own/lane` at 1ec081b6, on a quiet machine, took 5.84 s to boot, **2.73 s after a pause and 2.51 s after a restart,** where c2c95529 had taken about 0.5 and 0.6 s. It had no dropout.

## A first look at the responders

These are single runs at 1ec081b6, with the switches in `responders-in-a-boot.patch`. Two more runs of 4,096 timed out while the machine's CPUs were being stolen, and the one with no change lost 92 s of CPU time in that way.

| change | 1,024 own: half and last SYNCED, s | the daemon, % of a core | 4,096 shared: guests SYNCED after 8 s |
|---|---|---|---|
| none | 3.68, 5.31 | 50 | 95 |
| no responder takes a real-time priority | 2.61, 4.99, with one dropout | 78 | 2,316, of which 55 dropped out |
| that, and ten times as long between plans | 2.96, 3.60 | 77 | timed out |
| agents rest four times as long | 2.51, 5.64 | 51 | timed out |

Two seconds into each boot that allowed it, both responders had a real-time priority. Each then gets a fifth of a core, in turns of 0.5 ms at most, and there were four of them before.
Our guess is that a plan and a publication, which each visit every guest, fill most of such a turn. We did not measure that, and did not bisect the commits between the two builds.

## Left for later

One cost is worth removing once the rounds are mended. Each start copies the folder's whole record into a `std::set`, so a boot's work grows with the square of the guests.
