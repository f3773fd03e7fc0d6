# Counting the cycles that are lost to cotime

**The problem.** The target is that no control cycle is lost to the time service. The benchmark's controller knew how long it had waited for its core, but not who had the core. It did not use the library either, so the agent could know nothing of its cycle.

## Whose hold-up is it?

| way | result |
|---|---|
| Subtract a run with no cotime | Useless on a VM. A busy core stalls for over 20 µs about 400 times a second by itself, and that varied by 8,000 a minute between two runs. cotime's part was 1,130 a minute |
| The thread's time on a run queue | It leaves out interrupts, but includes a core's way out of idle, and every other program |
| `perf record` of all switches | 24 controllers of up to 8 kHz would make millions of lines in a run. Not built |
| **Each controller reads its own core's switches** | Kept. They come from a `perf_event_open` buffer, which is read with no system call |

A hold-up is cotime's if one of its processes had the core meanwhile. All of it then counts, less the turns of other programs, so the interrupt that woke the agent is included.
This has two limits. An interrupt that cotime causes without taking the core is booked to the machine, which is why the machine's count stands beside that of a run with no cotime. And time that the hypervisor steals during an agent's turn is booked to cotime.

## 0.7.0

    scripts/bench --brief --seconds 6 cycles/plant/lane cycles/spinning/lane

This is one run of c607439a on 32 vCPUs of an AMD EPYC, with 24 controllers and 40 light guests on own oscillators. The daemon crashed once. The VM's own host took about 2% of the cores away.

| in 6 s | 1 to 8 kHz | loops that never sleep |
|---|---|---|
| ticks and stamps that were not SYNCED | 0 | 0 |
| cotime's hold-ups over 20 µs | 868 | 18,346 |
| ... over 50 µs | 213 | 17,602 |
| ... the longest | 1.4 ms | 50 ms |
| the machine's own over 20 µs, worst controller, a minute | 20,160 | 35,560 |
| ... with no cotime | 24,880 | 27,500 |

The 50 ms is as long as the turn that Linux gives to starved normal tasks once a second. We did not trace it.

Our first layout for a small machine put the light guests on the daemon's only core. None was ever SYNCED, since guest and daemon must run at the same moment. They now need two such cores.
Cycles on TAI, a standby and further hosts are not measured yet.
