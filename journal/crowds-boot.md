# A crowd's boot, stage by stage

**The problem.** A boot of 256 guests on 4 cores took 1.12 s, against a target of 0.5 s. 1,024 on 8 took 3.0 s, which is the promise itself. [Two](agent-start.md) [attempts](light-agent.md) had found the agent's start flat.

All figures are from 4 cores of a 32-core VM whose load average was 50 to 290. One build's boot took from 1.0 to 2.2 s there, which hides any small gain.
So `experiments/agent_start/mixed_crowd.py` boots one crowd whose guests come from several builds, and they all suffer the same noise. It resolves about 0.4 ms of a start.

## Where the time goes

The cores are full throughout, so a boot takes the guests times the CPU time of each, divided by the cores. At 7a02b92 a guest cost about 20 ms until the last was SYNCED:
11 for the agent's start, 6 for its rounds, and 3 in the daemon. The target allows 8.

We left out one part of the start at a time (`leave-out-parts.patch`). The whole was 11.8, 10.4 and 11.1 ms in the three runs, without the timing thread.

| part | ms in each run | why it stays |
|---|---|---|
| `exec` and the loader, with nothing after them | 2.0, 2.0, 2.0 | it is half of the target for a start by itself |
| ... of which SQLite and libacl, as shared libraries | 0.7, 0.8, 0.7 | their security fixes |
| the event log: two new files and two flushes | 1.8, 1.7, 2.7 | it is the record |
| the note of boots, `last-page` | 0.9, 0.6, 1.5 | order, after every other file is lost |
| looking for the group `cotime`, which this machine lacks | 1.1, 1.0, 0.9 | the packages make the group, and the search then ends in `/etc/group` |
| the watchdog's fork | 0.6, 0.2, 1.5 | a child that shared the memory would share `errno` too |
| calibration, with nothing stored | 0.7, 0.3, 0.9 | |
| two lines of log, each on a new thread | 1.2, 0.3, 0.4 | they now come together |
| the thread that asks for a priority | 0.1, 0.3, 0.1 | too small to matter |

## Admission was still a queue

We sampled the kernel stack of the daemon's main thread during a boot. It stood in `lookup_slow` for half a second, and then admitted 160 guests at once.
A tmpfs does not remember that a name is missing, so each search for one takes the folder's lock. Each guest takes that lock to link its region, and may wait for a core while it holds it or is next.

The daemon searched for the notice of a suspend at every tick. It now does so only after inotify has shown a change to an entry that is no guest's. **That gained nothing by itself:** boots took 1.47, 1.62 and 1.78 s before, and 1.42, 1.49 and 1.13 s after, with the same stall.
The second search was hidden in `weakly_canonical(folder / "entry")`, for each newcomer. With both gone, the thread was in that wait in none of about 100 samples. One later boot still admitted half of its guests at once, and we did not trace why.

| six boots of 256, in turn, on otherwise equal builds | s |
|---|---|
| with both searches | 1.73, 1.91, 1.32, 1.50, 2.03, 2.57 |
| with neither | 1.35, 1.35, 1.02, 0.99, 2.19, 1.03 |

An earlier trial went the other way: 1.25, 1.63 and 1.20 s with the queue, and 1.76, 1.78 and 1.53 s without. That was before the responders served a crowd's queues without a pause. We think that guests who were admitted sooner only spun for longer.

## The benchmarks boot with empty disks

A real guest has a calibration. Its agent read that, and then at once read it again, checkpointed it, flushed four times and read it back. Such a boot cost 24 ms a guest, and took 1.8 s.
The agent still reads at once, for its starting guess. The rest now waits for the first regular check, 2.5 s later, unless there is news to store or a command asks. Nothing is acknowledged before that check, so durability is as it was.

| 256 guests with stored calibration | boot, s | an agent's CPU by then without its timing thread, ms |
|---|---|---|
| before this change | 1.44, 1.78, 1.19 | 13.6, 17.6, 11.3 |
| with it alone | 1.61, 1.15, 1.02 | 12.3, 10.2, 8.3 |

## First saves came together

Each guest first saves 2 s after its first exchange, for 7.5 ms of CPU. In a boot of 1,024 on 4 cores that filled the cores for seconds. A guest now waits 10 ms for each lower port.
With 512 guests, the agents' other threads peaked at 183, 198 and 194% of a core without turns, and at 124, 131 and 122% with them. The total is no smaller, so the benchmark lets a large crowd settle until its last turn.

In such a boot the watchdog had also killed two agents. It got its short turns on one core while they, as far as we can tell, waited for another. It now spares an agent that has a thread ready to run and gets next to no CPU time.
The tester of the rescue found that this also spared one that spins on a thirtieth of a core, since each look lasts only 20 ms. So the excuse ends once the agent has used 0.1 s while overdue.
With the test's patience of 0.2 s, such an agent was still alive after 6 and 18 s. It is now killed after 0.8 to 1.5 s, in eight runs.
A test that fills only the agent's core shows the old kill. An agent whose main thread waits over a second for a disk is still killed.

## The small changes

Each is the gain over the build before it, in three mixed crowds.

| change | start, ms | settled, ms a second | taken |
|---|---|---|---|
| Agents do not list the CPUs, which only a host needs | 1.1, 0.8, 0.5 | | yes |
| No library path in the static agent | −0.5, −0.1, −0.2 | | yes: it saves about 100 failing calls, though no gain shows |
| One heap for all threads | 0.7, 0.2, 0.6 | | yes |
| The note of boots is judged from the kernel's cache, with no thread | 0.3, 0.3, −0.1 | 0.16, 0.13, 0.09 | yes |
| No thread to delete a missing failure note, and no full sort to measure the counter | 0.3, 0.1, 0.3 | | yes |
| One call, not twelve, to name the files beside the page | 0.3, 0.1, 1.0 | 0.04, 0.02, 0.12 | yes |
| The timing loop's first 32 kB are prefetched at each wake-up (`prefetch.patch`) | | −0.03, 0.07, −0.07 | no |

The first save gained 2.0, 1.6 and 1.1 ms from not reading unchanged bytes through SQLite again (`remember-reading.patch`). It gained 0.7, 0.6 and 0.7 ms from SQLite without statistics, mutexes and a preallocated cache.
We took neither. Saves are rare and now spread out, and the store is safest when each sync starts from the disk.

## What it came to

| | 7a02b92 | 56d3ddf, which has the responders' changes too |
|---|---|---|
| boot of 256, empty disks, s | 1.34, 1.56, 1.82 | 1.38, 1.26, 1.48 |
| ... with stored calibration | 1.84, 1.86, 1.84, 1.82 | 1.28, 1.41, 1.18, 1.21 |
| boot of 512 | 2.97, 3.89, 3.75 | 2.81, 3.84, 3.05 |
| boot of 12 busy guests | 0.19, 0.18, 0.18, 0.21, 0.17 | 0.19, 0.20, 0.20, 0.15, 0.15 |
| `goal/agent`: start, ms | 17.0, 15.1, 17.4 | 14.9, 13.4, 17.2 |
| ... memory, MB | 1.06, 1.07, 1.08 | 0.98, 0.99, 0.99 |

Every target for a boot is still missed, and so is that for a start. What is left is a dozen parts of 0.3 to 2 ms.

**A settled round is as it was.** Half of the timing thread's time is the wait for the daemon. In the rest, only the kernel's switch of tasks has over 3%, and prefetching gained nothing. The other threads went from about 0.65 to 0.5 ms a second.

**There are still 6 threads.** We planned two mergers, and built neither.
The rescuer could run in the watchdog's process. But it reads its threads' CPU clocks, which no other process may, and a real-time watchdog would count time in which the agent could not run.
The main thread could accept for the sockets. But it is lent a priority above the controller, and any user could then fill that loan with calls. A thread that sleeps costs no CPU time.
