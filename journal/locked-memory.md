# Locking the code always, and the data beside swap space

**The problem.** Neither program locked its memory. A tester put a daemon and 24 guests in a memory cgroup with three programs that read a large file, and left about 20 MB of page cache.
The kernel evicted cotime's code, the daemon took hundreds of major faults, and [all 24 guests dropped out](bugs/memory-pressure-evicts-the-code.md).

**What limits a fix.** A plain user may lock 8 MiB, and the kernel counts whole mappings against that. A thread's stack alone is 8 MiB. And a host may run 4,096 agents.

| option | result |
|---|---|
| `MemoryMin` on the slice | Not built. It does nothing for programs that are started by hand, and a page of the C library is charged to whichever cgroup read it first |
| `mlockall(MCL_CURRENT \| MCL_FUTURE)` | Not built. It fills every stack, and an agent maps 57 MiB. Under a finite limit, a later thread or allocation fails |
| The same with `MCL_ONFAULT` | It takes no more memory, but the 57 MiB are still counted. And it leaves out the code that has not yet run, which is just what the first recovery needs |
| Lock the timing threads' own stacks and objects | Not built. A round also touches the heap, the regions and the page, and a recovery needs the main thread. Such a list would go out of date in silence |
| **Lock and read in all code. Where the machine has swap space, add `mlockall` with `MCL_ONFAULT`** | Chosen. Without swap space, nothing but code can be evicted |

By the sizes of its files, all of the daemon's code comes to over 10 MB. So we leave out SQLite, which only the disk threads call, and each file's symbol and unwind tables.

## What it costs

These are the medians of 24 agents, in three runs that took turns, on four cores of a busy VM. Swap space was pretended, by a preloaded `sysinfo`.

| | 0.7.0 | no swap space | with swap space |
|---|---|---|---|
| an agent's `VmLck`, kB | 0 | 5,728 | 58,316 |
| its anonymous memory, kB | 704 to 710 | 708 | 716 to 724 |
| its page tables, kB | 76 to 80 | 76 to 80 | 76 to 80 |
| its resident memory, nearly all shared, kB | 7,100 | 7,530 | 7,570 |
| its main thread's CPU time in a start, ms | 10.1, 10.2, 10.1 | 10.4, 11.1, 10.6 | 10.4, 11.5, 10.6 |
| the daemon's `VmLck`, kB | 0 | 7,200 | 277,000 to 350,000 |
| its anonymous memory, MB | 3.0 to 3.2 | 3.0 to 3.1 | 3.0 to 3.1 |

The code is shared, so we expected 4,096 agents to lock the same 5.6 MiB as one. In one run of that many, all were SYNCED and none had the shortfall, but the machine's `Mlocked` rose by 617 MiB.
That is 150 kB each, of the 0.9 MB of anonymous memory that each had. They are probably the pages of the programs' files that the loader has written to.
Beside swap space each also keeps its 0.7 MiB of data, which it had anyway.
The lock is taken after the clock is published and the timing threads run, so its 0.5 ms of CPU time delay neither.

## With real swap space

The tests only pretend swap space. So the packaged units were also run by hand in an emulated VM with 540 MB, which was given a swap device after they had started. A neighbour then wrote 700 MB over and over for 60 s.
All 8.7 million readings were SYNCED and true. Neither program had a page in swap space, or took a major fault. A run of 0.7.0 with three spells of 10 s had no dropout either, so this shows that the lock holds, and not that it was needed.

A child inherits no lock, so the processes `cotime-watchdog` and `cotime-mover` had up to 108 kB each in swap space. They take no part in a round.

## Past the limit

The daemon's code is 0.9 MiB short of a plain user's limit, and a test fails once it no longer fits. With a limit of 6,500 kB the daemon locked 5,204 kB, had the shortfall, and served as before.
It tries again at each tick, which raised its main thread's CPU time from 1.1 to 2.7 ms a second, in one run.
