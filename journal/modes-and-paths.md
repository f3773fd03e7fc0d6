# Polling or windows; ring, lane or both

**Superseded in part** by [a daemon that sleeps](sleeping-daemon.md), which is now the default. Guests still use both paths.

A polling daemon costs a core, and plants have few. So both daemons were built, and each was run with each path on
ferrowind.toml (`scripts/bench modes`). CPU comes from programs run by hand, since the injector spins to make its delays.
[performance.md](../docs/performance.md) has the current figures. These are six runs from before 0.2.0, at commit
5040083 and its parent, on an idle 32-vCPU VM. None had a dropout.

| | p99, ns | SYNCED again, ms | CPU in all, % |
|---|---|---|---|
| poll, ring | 171 to 195 | 86 to 112 | 118 to 120 |
| poll, lane | 147 to 179 | 87 to 107 | 117 to 120 |
| poll, both | 121 to 207 | 85 to 109 | 118 to 120 |
| windows, ring | 143 to 243 | 99 to 161 | 26 to 29 |
| windows, lane | 103 to 211 | 106 to 171 | 25 to 30 |
| windows, both | 109 to 183 | 103 to 186 | 25 to 31 |

## Pinning hid the cost of windows

The same runs had windows at 62 to 74% beside chrony's 42 to 53%. The difference was that the peers' benchmark pins nothing. Counting
timeouts showed why: 0.20 a round unpinned, 0.10 with the daemon pinned but agents allowed on its core, and 0.03 with them kept off it, on six busy cores.
On idle cores it was 0.6 to 0.7. An agent that wakes on the daemon's core spins for a reply that it is itself holding up.
Raising the daemon's priority to nice -15 gave 0.14, so that was no cure. The agent now gives way to the daemon, and unpinned
windows fell from 64 to 68% to between 31 and 40%. But those were different VMs, and the unchanged baseline fell as much between them.
On the second VM its CPU was no higher, though it had 0.27 to 0.53 timeouts a round against 0.16 to 0.28. So a gain in CPU is not shown.
The suite gained an unpinned case.

## The choice

This choice has since been reversed: see [sleeping-daemon.md](sleeping-daemon.md).

**Polling stays the default.** Windows cost a quarter of the CPU and had no more error, which we had not expected. But they
recovered later, 106 to 119 ms with both paths against 83 to 99. And unpinned, as a default must be, they left SYNCED in two of three runs with no fault at
all, and once took 0.96 s to sync. [That was later cured](sharing-cores.md). What remains is that a resumed guest waits for the next window,
that no guest gets over 128 rounds a second, and that an unmarked pause must be four times as long to be seen.

[Later work](sharing-cores.md) cured the unpinned dropouts. Windows still recover later, up to 127 ms against 98, and take more of a small machine, so the default stands.

**Both paths stay the default.** The paths cost the same CPU, and their errors overlap. So the choice rests on faults: no
neighbour can delay or forge a lane, and the ring remains if the lane fails.
