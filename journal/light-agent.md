# A lighter agent, and admission without a tick

**The problem.** An agent was meant to start in 4 ms of CPU, and to keep 1.5 MB and 4 threads. In 0.5.0 it took about 11 ms, 2.8 MB and 9 threads. [A first attempt](agent-start.md) had gained almost nothing.
Beside 64 boots a second, a daemon with 512 guests also took 85% of a core.

All figures are from 4 cores of a 32-core VM whose load average was 35 to 190. That inflates CPU times, so compare them only within a table.

## Each change by itself

Each row adds one change to the row above. The start is the CPU time of the first 80 ms, less the timing thread's, with an empty state folder: three medians of 15 starts, with the builds taking turns.
Memory is `Private_Dirty` after 11 s. Threads include the rescuer, which exists only where real-time priority is allowed.

| build | start, ms | the same, ten minutes later | memory, kB | threads |
|---|---|---|---|---|
| 0.5.0 | 12.8, 15.8, 16.4 | 17.1, 17.6, 18.0 | about 2,800 | 9 |
| the ceiling, whose page has 16 kB and not 524 | 14.3, 15.2, 14.8 | 14.8, 14.9, 15.6 | 1,872 | 9 |
| one listener, and one kind of detached thread | 11.4, 13.2, 14.3 | 14.2, 14.4, 13.4 | 1,800 | 5 |
| only rounds with news are handed over | 11.2, 13.8, 14.2 | 14.6, 15.1, 14.1 | 988 | 5 |
| no change to the start, to show the noise | 12.2, 14.7, 14.1 | 13.9, 15.1, 16.0 | 1,000 | 5 |
| the C++ libraries inside the program | 9.0, 11.6, 11.1 | 10.5, 11.7, 12.2 | 892 | 5 |
| one call for each name of a folder that is root's alone | 9.4, 11.1, 10.4 | 11.4, 11.3, 11.9 | | 5 |

**Threads.** The lender and the two control sockets each had a thread that sat in `accept`. One now polls all three, and gives each a turn, so a flood on one cannot shut out another.
Calibration had a thread that only waited for its disk thread. Its loop now runs on the disk thread, and may touch its owner only between two pieces of disk work. The log has a thread only while lines wait.

That had a trap. A detached thread has given up the process's descriptors, and `Handoff::latest()` frees old values. So the disk thread could have been the one to close an old region's lock, in the wrong table. It uses a form that frees nothing.

We turned down two ways to save one more thread, without building them. If the main thread accepted, an application's open could wait a second for a hung disk during an agent's start.
And calibration cannot use a fresh thread for each look, since under systemd it holds the state folder open to tell a move from a deletion.

**Memory.** Every round was copied, with its 36 packets, into a queue of 256. The services need only a change of status, and the packets only during a capture. A dropout still gets its last 24 samples, which the timing thread now keeps.

**Libraries.** The loader was a third of the start's samples. The first attempt turned static linking down, because a security fix in one of those libraries then needs a rebuild of cotime. That is still so.
We took it because nothing else gains as much, and because the code that parses other users' requests, nlohmann's JSON and Asio, was compiled in already. `-DCOTIME_STATIC_AGENT=OFF` undoes it.
SQLite, libacl, libgcc and the C library stay shared.

**Folders.** Root's check of a folder takes about a third as many system calls. The gain does not stand out from the noise.

## Admission

Each region that came or went cost a whole tick, which reads and writes every guest's region, and a pass of the calibration replica over every mailbox. Now a newcomer is told what the last tick found, and ticks keep their own pace.
Any other change in the folder, such as the notice of a suspend, still brings a tick at once. Newcomers share the replica's next pass while that is at most 50 ms away.

The daemon's CPU, in % of a core, with 512 guests and 64 that come and go each second, in three alternating runs:

| | main thread | calibration and event log | responders |
|---|---|---|---|
| before | 17.3, 16.8, 14.3 | 20.0, 18.7, 17.9 | 38.1, 37.4, 35.9 |
| after | 9.9, 10.4, 10.1 | 7.5, 7.8, 7.7 | 34.9, 36.2, 37.3 |

Admission [still queued](crowds-boot.md) for the folder's lock. The port table is still copied for each change, and the names are still sorted to find strays.

## What it did not do

We guessed that a lighter start would shorten a crowd's boot in proportion. These runs cannot show that it does. They are `goal/256/on-4`, alternately, and the later build has streamed legs too. None had a dropout or a wrong reading.

| | last guest SYNCED after a boot, s | steady CPU, % of a core |
|---|---|---|
| 0.5.0 | 2.69, 2.22, 1.68 | 64.7, 67.7, 57.4 |
| with all of the above | 1.80, 2.06, 1.85 | 63.5, 68.4, 66.2 |

| what is left | where the time goes, by `perf` |
|---|---|
| the start | It is flat: a third in the main thread's system calls, a fifth in the other threads' (making the event log and flushing it), and a sixth in the loader. Measuring the counter is about 1% |
| the seconds after a first boot | The first save of calibration, some 7 ms for each agent. It opens SQLite about ten times, to read back what it wrote |
| a settled round | Three quarters is the wait for the daemon. The rest is cold misses in some forty functions, of which only the sleep is over 1% |
| housekeeping | 0.4 to 0.5 ms a second for each agent. A quarter is starting a thread for each look at a note, and each write of the log's coverage |
