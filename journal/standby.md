# The standby

## The problem

The daemon was a single point of failure. When it was dead or hung, own oscillators left SYNCED after 1.6 s, and guests of a steered reference after 0.35 s. Stamps lost their TAI for 18 to 35 ms at every restart, since no translation is claimed for more than 20 ms after a look at the system clock. systemd's watchdog needs over a second to end a hang.

No restart can be quick enough for those 20 ms, and a hang gives no event to act on. So something must already be running, and must act on lateness alone. It will then sometimes act needlessly, and the process that it took for dead may go on at any instruction. The whole design follows from that.

## What keeps the time

| option | verdict |
|---|---|
| A quicker restart | It helps no hang, and a start needs 8 ms to measure the TSC alone |
| Two equal daemons and an election | Both would admit guests, keep logs and begin timescales. Each of those needs fencing, and a loser that is stopped cannot be fenced |
| A standby that only vouches for the daemon's last line | It fails as soon as the system clock is steered, which is the case that matters |
| A second translation page for the standby | It needs new libraries in every guest, and splits the history |
| **The daemon's own responders in a second process, which decides nothing** | Chosen. The four responders already made up for each other with no lock, so most of their rules hold across two processes |

A first prototype of 416 lines had shown that this loses nothing. It served 250 guests at most, made regions look in use, and marked no VM. What follows is what the product does differently, and why.

## The briefing

The standby must map each region by the daemon's own open file. A lease tells whether anybody else has a region, and any other mapping would count.

| question | chosen | against |
|---|---|---|
| Who listens? | The daemon. The standby puts nothing in the folder | `audit` reads the time at which the folder last changed, so a standby that made its socket before the first daemon would have changed verdicts |
| What is sent? | One message and one descriptor for each guest that comes or goes | The whole table at each tick is 4,096 descriptors four times a second. Descriptors in flight also count against every process of that user, and single messages leave only a socket's worth there if the standby is stopped |
| Which thread sends? | The listeners' one, from a copy of the table | The main thread would need to wait for room in the socket. The descriptors could not go into the port table, since a detached thread, which has other descriptors, may be the one that frees it |
| What does the standby lock? | `daemon.notes` | The lock then guards exactly the places that it writes, and "a standby runs" means that one has been briefed |

A restarted daemon used to number its guests afresh. A standby serves them by the old numbers, so a daemon that died between its announcement and its briefing would have left them unserved. The daemon now gives each guest the port that its region names.

With no daemon, the standby answers inquiries by those same descriptors, and stops serving a removed region. It does not void one: a hung daemon that came back would take that for a due notice, and would not report the guest as stranded.

## Stale writes

**The host's time** is swapped together with the signal, in one 16-byte instruction. The time alone would not do, since every alarm leaves 0 there.

One word in the notes dismisses a standby whose terms are outdated. But a daemon cannot reach notes that have been deleted, and one of 0.7.0 does not try. If that daemon serves `raw` and the standby `tai`, one stale publication would lift a guest's clock by decades. A check of the region's timescale leaves a window of two instructions, between the daemon's alarm and its change of that word.
So the standby also never publishes over a time of 0. The two rules together close the window, and need no word from the daemon. For that, `cotime mark` no longer withdraws the time while a standby runs.

**Evidence of a steered reference** must be no older than the time that guests have seen, or a new daemon takes every bound away. Beside a serving standby, the newest note could be a slow thread's older check. A responder now takes its turn in the notes before it reads the clock, and the new daemon reads a guest's time before the evidence.

**The model of the system clock** is 3.5 kB. Each writer works on its own copy, and commits only when it has something to publish. A commit with no publication would have stopped the other's half-way.

**The pages.** With plain stores, 882 calls had failed in the prototype.

| option | verdict |
|---|---|
| A restartable compare-and-swap for each word, as in the prototype | About 20 locked instructions for each guest in each tick. We estimated 2.6% of a core for 512 guests, with or without a standby, and did not build it |
| **One restartable copy for each record** | Chosen. It has plain stores, and the kernel abandons it at any preemption or signal |
| That, with a timer against stalls of the host's own hypervisor | Not built. It needs two system calls in each tick. We thought that such a stall could only show an older, true translation. [That was wrong](reviews/standby-proof.md), and the copy now checks the version before each word |

A process that is stopped half-way leaves some pages one look behind. If the next look opened a segment, those pages would have a gap, and stamps in it would lose their bound in hindsight. So whoever takes over first gives them the look that they missed.
We first thought of letting it simply repeat the other's publication. But a daemon that is only slow would then write the same page at the same moment, and the two would close one segment twice.

**One writer for each process was too few.** The responders shared one copy of the model behind a flag, as in 0.7.0. With 240 guests on 8 full cores, some kills of the daemon cost stamps their TAI, and we first blamed a slow take-over.
A trace showed otherwise. Writing 240 pages takes 100 µs, and the thread now and then lost its core in that time, for 10 to 21 ms. The other responders came on time, found the flag, and left. That happened to the daemon too, where the standby made up for it.
A responder that finds a writer busy now takes the next, by the same commit that two processes use. The first is nearly always free, so no model is fetched in a usual tick. A copy for each responder would fetch it in most ticks, and a new daemon would need two looks by one and the same thread.

The stepped histories show the gain: with one writer, a stop of one thread costs stamps their TAI. Live, this VM's stalls hide it. With 240 guests on 8 cores and 25 kills, the two builds ran in turn:

| stamps that lapsed, of 20 million | with the change | without |
|---|---|---|
| beside a benchmark of 256 more guests | 4,694; 4,812; **11,325** | 5,114; 11,136; 3,971 |
| on a quieter machine | 0; **9,038**; 0 | 440; 0; 0 |

So we measured no gain there. We kept it for the traced cause, and because a stuck thread is no longer a special case for the standby. We did not trace the lapses that are left.
In the third run of the first row, ten guests also took over 3 s to be SYNCED. We kept no report of it, and it did not come again.

## The machine

The standby looks at the clock source, the TSC, suspends and CPUs every 50 ms, whether or not the daemon runs. Leaving that to a healthy daemon has a gap: the standby sees a change, and the daemon dies before its own look.
Two alarms for one change are avoided by one rule. A fault that has begun since the standby's last look covers what this one finds, since nothing is served until a daemon has looked twice.
It ignores the sleep hook's notice. The hook's own warning keeps the bounds of earlier stamps, and an alarm that came first would not.

## What it costs

`scripts/bench --seconds 6 standby`, with 24 own oscillators and no ring.

| three runs each | CPU, % of a core | its hold-ups of 4 loops in 6 s: over 20 µs | over 50 µs |
|---|---|---|---|
| busy guests on 8 cores | 1.31, 1.19, 1.08 | | |
| loops of 90%, on cores that it may not use | 1.07, 1.17, 1.01 | 0, 0, 0 | 0, 0, 0 |
| the same, on cores that it may use, beside a free one | 1.12, 1.20, 1.19 | **1, 1, 2** | 0, 0, 0 |
| the same, with no free core | 1.16, 1.01, 1.22 | **4, 1, 2** | 0, 0, **1** |

It took no needless turn in those runs. Where it shares the controllers' cores, its wake-ups hold one up a few times, and the daemon's turns 13,000 to 19,000 times. Both keep off isolated cores by themselves.

An idle standby wakes 256 times a second, 2 and 4 ms after each tick. One look in each tick would halve that, but would leave a single thread between a late daemon and the 20 ms.

## 512 guests

`experiments/standby/512-on-*.toml` keep each process away for 30 s, stop each for 3 s, and crash each once a second in turn. Each ran once, alone on 32 cores, of which the hypervisor took 3 to 5%.

| reference | dropouts | stamps of UTC or TAI that lapsed, of 210 million |
|---|---|---|
| `raw`, with half of the oscillators shared | 0 | 0 |
| `tai` at 1 ppm | 0 | **216,** in three guests |

The last lapse of each of those three came while the daemon served, and no process was failing or starting just then. The worst of them had a bound of 876 ns itself, to which the translation adds its own.

## Limits

- A fault of the reference while the daemon is away lasts until a daemon is back. The standby could not tell whether the timescale has ended.
- [The proof](reviews/standby-proof.md#what-is-left) lists the pairs of faults that still cost a bound.
- A new region waits for a daemon, and so does a standby that starts while none runs.
- A release that changes the notes' layout dismisses the old standby some 10 ms before its daemon serves. If that daemon then fails, guests are on their margins.
