# Working in the slack of a guest's cycles

## The problem

With a core free for the daemon, a controller that sleeps was still held up by its own agent: for over 20 µs between 2 and 15 times a minute, and for up to 955 µs.
The aim is no hold-up over 50 µs, and under one a minute over 20 µs.

We traced one core that had a 1 kHz controller and its agent, with `perf record -e sched:sched_switch,sched:sched_waking,raw_syscalls:*`. The kernel was Linux 7.3 with `preempt=none`, and the state folder was on ext4.
**The machine was a Xeon VM whose other cores were compiling.** With no cotime, a controller there was interrupted for over 20 µs about 300 times a second. So we count events that the trace puts down to the agent, and the lengths are upper limits.

| what held the controller up | how often | for how long |
|---|---|---|
| The round's timer expired during its work | in 45 to 75% of rounds | one interrupt |
| It woke during a round. The agent's system call had to end first | 8 to 170 times a second, by the round's length | up to 70 µs |
| It woke during the main thread's look at its files, which is about 25 cold system calls in 0.7 ms | once or twice a second | 20 to 60 µs |
| It woke during a thread's start or end. The audit's record starts one every 5 s | rarely | 30 to 60 µs |
| It woke during `fdatasync`, in a save | about twice in each save | 60 to 590 µs |

A controller that wakes while the agent computes has its core back within about 10 µs. So only the agent's time in the kernel matters, and the flush is the longest piece of that.

## How the library tells the agent

| option | verdict |
|---|---|
| The agent learns the slack from how late it wakes | Not built. It needs no library, but the agent would have to find the period from one sample in 8 ms, and it can only learn by interrupting |
| A message on the agent's socket | It is a system call in a real-time loop, and nothing expires by itself |
| A new file that anybody may write | Any user could cut it or fill it, and it would need its own care when it is lost |
| The observers' trails | It would reach observers, but not containers or programs under a seccomp filter. It would also put a page that any user can free into the controller's path |
| The controller's own thread makes the exchange | A prototype had the fewest hold-ups. But the proof would then run in the application, which the agent cannot trust |
| **Unused bytes of the ceiling's file** | Chosen. Members map it already, in sandboxes too. Programs of 0.7.0 ignore those bytes, so there is no version to agree on |

Observers therefore give no advice. The manual already tells users to make each controller a member.

A note has a period, a CPU, the next wake-up and the length of the sleep before it. The times are on the guest's counter, so one form serves every timescale, and also a cycle that keeps its pace on an untrusted clock.
The note's name is a hash of its period, phase and CPU, and its smoothed sleep lives in the note itself. So the library keeps no state, and a fork, a thread's end and a crash need no code. A read of the clock is unchanged.

We first meant the note to follow a shorter sleep at once. But one stall would then squeeze the next rounds against the controller's wake-up, which is the worst place. It now moves a quarter of the way down at each wait, and a thirty-second of the way up.

## Where a round goes

A round is only ever put off, and by at most 2/15 of its period. That is just over 1 ms at 128 Hz: enough to reach the sleep of any 1 kHz cycle, while two rounds stay under the 9 ms in which a jump must show.
It is also never put off by over 4 ms. We first allowed 16 ms at 8 Hz, which reached the sleep of slower cycles, but broke the 130 ms in which a jump must show on a shared oscillator.
An unanswered round switches the advice off for the next, so no note can pin the agent to a time at which the daemon is away. Guests often share a phase, so rounds that move are spread over the gap by how far they moved.

**Our first version made things worse.** It gave each round a fixed 100 µs. Beside a loop that works for half of its period, the library woke so early on this machine that only about 160 µs were left, and a round then took about 130 µs after a slow wake-up from idle.
The controller woke during a round 987 times in 12 s, against 320 with no advice. With no advice, a round that falls due during the work begins at the very start of the sleep, with no wake-up to pay for.
Now the agent leaves room for twice its longest recent round. Where no gap has that, it begins with the longest gap.

## What each change gains

A 1 kHz cycle that works for 300 µs, on one core with its agent, and a daemon that polls. These are three alternating traced runs of 12 s, from the agent's start, so each includes its first saves.

| | rounds that interrupt the work | wake-ups during a round | wake-ups during other work of the agent's | of both, over 20 µs |
|---|---|---|---|---|
| no advice | 687, 902, 702 | 93, 96, 102 | 18, 27, 33 | 5, 3, 6 |
| rounds in the slack | 12, 14, 14 | 2, 20, 55 | 11, 29, 24 | 2, 7, 6 |
| and housekeeping too | 1, 3, 16 | 0, 3, 124 | 8, 12, 54 | 2, 2, 14 |

In the last run of the last row, the host took the vCPU away so often that the controller missed 220 ticks. The library then wakes earlier, and the slack shrinks. In the two calm runs, the waits halve what housekeeping costs.

Disk work moves to a CPU with no cycle. These are single runs, with 20 saves in 10 s:

| the agent may use | | wake-ups during its other work | over 20 µs |
|---|---|---|---|
| the controller's CPU and one more | before | 247 | 43 |
| | after | 7 | 3 |
| only the controller's | before | 359 | 40 |
| | after | 671 | 70 |

So the move removes the long hold-ups, and **on one CPU a save is no better than it was.** We do not know whether the last row is noise. A save takes several periods, so where it begins can matter little.

## Against 0.7.0

These are the benchmark's rows `cycles/sleeping/lane` and `cycles/spinning/lane` on four cores, in three alternating runs of 8 s. Each has two controllers, twenty light guests, the first saves and a crash of the daemon.
The new build also has spot checks, the new way of meeting and the sleeping rescuer, so the gain is not this change's alone. No run had a dropout or an untrusted tick.

| cotime's hold-ups | | over 20 µs | over 50 µs | the longest, µs |
|---|---|---|---|---|
| a loop that sleeps | 0.7.0 | 71, 64, 60 | 35, 33, 28 | 243, 215, 206 |
| | new | 5, 15, 18 | 2, 6, 5 | 354, 10,132, 181 |
| a loop that never sleeps | 0.7.0 | 2,292, 2,280, 2,277 | 2,219, 2,246, 2,233 | 1,366, 3,296, 2,854 |
| | new | 3,578, 3,663, 3,654 | 3,200, 3,285, 3,313 | 1,582, 4,105, 5,823 |

**Both targets are missed here.** With no cotime, the same cores stalled for over 20 µs between 9,000 and 55,000 times a minute. A stall of the vCPU during the agent's turn counts as the agent's, which probably explains the longest. We did not trace them.
The loop that never sleeps is interrupted more often than before. One run with this change and spot checks, but with the old way of meeting, had 2,339.

## Not done

| option | why not |
|---|---|
| Confining the whole agent to the CPUs that have no cycle | A real-time program that posts no note could starve it there, so advice could cost a dropout. Only disk work moves, and the main thread frees it again at its next look |
| A wait before each of SQLite's flushes, through a VFS of our own | It would move only the first part of a flush. The rest runs when the disk answers |
| Wrapping every system call at link time, or parking threads with a timer's signal | Both would cover all housekeeping. But a thread could then sleep at any place, with any lock held |
| Writing the audit's record less often | Its readers rely on it being at most 10 s behind. It is never flushed, so it makes only short hold-ups |
| Saving less often | Saves already back off to one in ten minutes, and only of what has changed |

## What limits the misses

- **A flush, on a guest whose every CPU has a controller.** Only a preemptible kernel or a spare vCPU cures that.
- **A sleep that is shorter than the work.** A cycle of 8 kHz sleeps for a few tens of microseconds in a VM. The round begins with that sleep, and the controller's wake-up cuts it.
- **A loop that never sleeps** bears each piece whole. The main thread's pieces are now 1 ms apart if the loop has a cycle or the rescuer has lifted the thread. Where the kernel's fair server runs the agent beside a loop that posts no note, the agent cannot tell, and they come together.
  An empty look by the rescuer took 47 µs here at the median, and a round 60 to 90 µs. The longest hold-ups are rounds that wait for a late daemon.
