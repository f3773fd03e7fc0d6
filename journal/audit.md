# One module for events, and an answer to "was the time right?"

## The problem

`cotime events` listed trouble, and named the time that nobody had watched. That is too little for a verdict. Each restart of the daemon or an agent left seconds unknown for good, although no reading had left SYNCED.
And a quiet time was proved only by the absence of lines, so it rested on the log being whole.

The code was 2,850 lines in four folders. The daemon's state machine had to read a guest's log before it could look at that guest. So it had a second one for guests whose log was on a hung disk, a queue of held looks, and a backlog that doubled the writer's queue.

## The record

A report counts every dropout since the boot, and dates the last four. So one report proves all the time since the last one, whoever was dead in between. The record now stores what is proved: stretches of SYNCED, dropouts and wrong stretches.
Each is 64 bytes with a checksum, and carries the counts that the next report is compared with. The logs only explain what the record leaves open.

| option | verdict |
|---|---|
| Good is "watched, and no line" | On paper. A lost line turns bad into good, and the two files are dated apart |
| The record has only SYNCED, and the log's dropouts override it | On paper. A revert to a snapshot dates its dropout from the snapshot, and would spoil a good week |
| The record has the dropouts too, cut off at its own end | Built. It also outlasts a guest's log, which holds about 250 dropouts |
| Good reaches to the last report | On paper. In an outage of the daemon that time may yet be found wrong. Good stops at the last quick exchange |
| Flush the record | On paper. What is lost is only unknown, and the next report usually makes up for it |
| Nothing goes on across a new epoch | Built first. With a lost file or a burst of markers every 2 s, the host called 54 to 75% of the clean readings good, and the guest 63 to 82% (six runs) |
| The agent [dates a lost page truly](bugs/dropouts-that-the-agent-misdated.md), and the record goes on | Built. The same load gave 80 and 84% on the host, and 90 and 93% in the guest (two runs) |

tests/storage/events/test_random_faults.py holds the answer against about 2,500 readings a second, each judged by the true time. A fault comes every 2 to 3 s.

| faults | clean readings called good, by the host and by the guest |
|---|---|
| Kills and hangs of either program, markers, pauses and unmarked jumps, with a look of the daemon's after each. 128 rounds a second | 99.69, 99.78, 99.76%; and 99.65, 99.74, 99.73% |
| The same at the default rate and holdover | 99.65, 99.72%; and 99.61, 99.69% |
| Those, and reboots, moves, lost files, bursts of eight markers, and power cuts that also cut the records short. No look is waited for | 59 to 92%; and 35 to 75% (six runs) |

The last row is low because most of those faults end the watch, or outrun the four dropouts that a report dates. None of these runs called a bad reading good.
Faults come too often there for a guest to settle at 8 rounds a second. Such a guest loses up to 125 ms before each marker.

## What went wrong on the way

- **Good up to an open dropout.** With nothing to go on from, a look still vouched for the time before a dropout that went on. I first blamed a report that names the new epoch before it has counted the loss, and built a guard for that. The false readings stayed.
- **A wrong stretch left a false starting point.** Its slot said that the record was complete up to 2 s earlier, and the next look called those 2 s good, across a reboot. The live test found it, and the seeded one now does too.
- **Cracks.** A stretch that went on after a slot of another kind began 2 ms late, so a clean window was unknown.
- **An agent of 0.5.0 was never good,** since it does not say when it was first SYNCED, and each look began afresh.

Two kinds of false good outlasted these: [a late follower](bugs/audit-misses-a-late-follower.md) and [a hidden jump](bugs/audit-misses-a-jump-before-a-marker.md).

## The host copies

`Watch` turns a look into facts, and knows no log. The facts wait in the writer's one queue, which is also what the next daemon inherits. The disk's thread reads the log's end and fits them in. A line has the date of its fact, so a second attempt writes nothing twice.
The held looks, the trial watch, the separate backlog, the resuming of watches and the check for a daemon of 0.4.0 are gone.

| option that lost, on paper | why |
|---|---|
| Log bare facts, and fold them when reading | 0.5.0's tool could not read the log after a way back |
| Hand over the looks themselves | A new binary format, in place of two files that 0.5.0 leaves at an upgrade |
| One format of log for guest and host | Both formats are documented, and their readers must stay for stored logs |
| The record as the host's only store | It would save some 500 lines, and lose the documented log and most of its causes |

**The aim of being smaller was missed.** Events are now 3,300 lines. About 400 of them are the audit's own, and 50 log the dropouts of UTC. What went paid only for the split into facts and ledger.
The guest still turns the same report into changes of status by itself.

**Cost.** 1,024 idle guests on 3 cores of a busy VM, in % of a core over 16 s, for all but the timing threads. The runs alternate.

| | before | after |
|---|---|---|
| daemon | 13.3, 12.4, 10.2 | 5.9, 7.4, 8.8 |
| all agents | 40.2, 47.7, 38.6 | 45.6, 47.6, 39.6 |

The daemon writes each record every 4 s instead of every second, and builds no document for its roll. Those two were not measured apart.
In the first two runs an agent wrote its record every 3.6 s, against 4.5 s before. In the third it wrote every 5.4 s, as it does now. The runs differ by more than any gain.
A line whose round is under 50 ms old also waits for the next tick, so that a boot or a short dropout takes one flush. That was not measured.

## Reading a year

512 full logs have about 940,000 lines. They go through the JSON library's event parser, a guest to a thread. A second, faster JSON library was not tried.
`scripts/bench audit` on 3 cores, the median and the worst of seven:

| | 512 guests | one |
|---|---|---|
| a dropout a day | 460, 514 ms | 14, 14 ms |
| full logs | 958, 976 ms | 39, 54 ms |

Full logs take about 2 s of CPU, half of it in the parser, so one core would miss the second. Two cheap ways were timed against that, in alternating runs on a busy VM:

| CPU seconds | without | with | verdict |
|---|---|---|---|
| The whole parser inlined | 2.12, 2.13, 1.70 | 1.72, 1.57, 1.32 | Dropped. It adds 630 KB to the tool, and over a minute to the build |
| `memrchr` for line breaks, no set of keys when all is read, no copy of each key (not timed apart) | 1.88, 2.23, 1.64 | 1.74, 1.61, 1.63 | Kept, though the gain is within the noise |
