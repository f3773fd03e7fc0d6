# Waits that share a core

## The problem

[A wait's spin](sleeping-wait.md) was tuned for a thread with a core of its own. [In a crowd](bugs/many-cycles-spin-each-other-late.md) each spin makes others wake late, and they learn longer spins from that.

A thread cannot tell a neighbour's spin from a slow hypervisor, and the two want opposite answers. Under a noisy hypervisor a lone plain sleep was over 100 µs late for 32 to 36% of its ticks, and a lone cycle for 4 to 10%.
The kernel knows which it is. But `getrusage` or `sched_yield` would be new system calls in a wait, which a seccomp filter made from the manual would kill. A yield would also hand a busy neighbour a whole time slice.

## The options

Threads with a cycle each and evenly spread phases ran on four cores, for 1.5 to 3 s. Each cell is the percentage of ticks that were over 100 µs late or skipped.
The machine was busy with builds, and its noise changed by the minute. So each rule has the plain sleeps of about the same minute in brackets, and only large differences mean anything.

| rule | one at 1 kHz | 24 at 1 kHz | 100 at 100 Hz | 12 at 4 kHz |
|---|---|---|---|---|
| 0.8.0 | 3.7 (33) | 53 (20) | 59 (22) | 52 (27) |
| Shorten the spin by degrees as late ticks add up | 0.8 and 15 (19) | 38 and 30 (30) | 34 and 21 (13) | 39 (25) |
| Give way for a time, judged by wake-ups | 0.7 (33) | 12 (20) | 20 (22) | 20 (27) |
| ... judged by the ends of waits, at real-time priority | 0.2 (11) | 12 (5.6) | 19 (3.9) | 15 (34) |
| ... and cut the spins beside a thread that is still held up | 0.2 (1.8) | 0.5 (5.1) | 14 (1.5) | 14 (31) |
| ... and let those count their wake-ups too | 0.2 (5.5) | 0.6 (1.3) | 3.3 (2.3) | 8.6 (33) |
| **... but cut no spin, and only beside four such threads** | 0.05 (0.1) | 0.05 (0.8) | 4.7 (0.1) | 14 (21) |
| **the same at normal priority** | 6.8 (6.5) | 4.5 (1.7) | 3.8 (2.2) | 8.8 (4.4) |

- **By degrees, it latches.** A shorter spin makes more ticks late, which shortens it further, so a lone thread on a noisy machine stayed there. A spell that ends by time cannot latch.
- **Wake-ups alone were too slow a sign.** A lead of 700 µs hides them, and most harm comes when a spinning thread loses its core.
- **A lead of the usual lateness was too long for giving way.** In a crowd the median is itself a wait for a core. At 4 kHz and real-time priority the threads still skipped 30% of their ticks. With the lateness that one wake-up in eight beats, they skipped 3 to 11%, and under 0.1% with the last rule.
- **The winners never learned.** Once the losers had given way, a quarter of the threads were punctual, and went on spinning at the losers' cost. So a thread that gives way and is still late says so, for its CPU.
- **One late neighbour is no crowd.** A tester ran a loop of 1 kHz below one of 4 kHz, on one core and one phase. The slower waited for the faster's work at every tick, and so had the faster's spin cut for good. That made 3 to 4% of its ticks over 10 µs late, and not 0.4%. Now it takes four such threads, and a thread that wakes promptly is not touched.

That last sign does not pass between processes. A crowd of separate processes therefore gets only the fourth row.

## What it costs a lone cycle

Nothing changes until a thread gives way. At real-time priority, 0.4 to 0.9% of a lone cycle's ticks were over 10 µs late in the last four runs, and 0.05 to 0.2% over 100 µs.
At normal priority it does give way beside busy programs. In runs in which it skipped 3 to 17% of its ticks, 33 to 85% were over 10 µs late. 0.8.0 had 13% in a run in which it skipped 3%. Plain sleeps are always that late.
