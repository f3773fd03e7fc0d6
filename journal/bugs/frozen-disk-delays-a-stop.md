# A frozen disk makes the restart of a hung daemon, and `systemctl restart`, take 9 s

Found by the tester of the disks, on the fix of [frozen-disk-hides-a-crash-from-systemd](frozen-disk-hides-a-crash-from-systemd.md).

## How it showed

In an emulated VM, each program had a write waiting on a frozen /var. These are the times until the unit was active again.

| | thawed | frozen |
|---|---|---|
| the daemon is killed | 0.3 s | 0.5 s |
| the daemon hangs (`SIGSTOP`) | 1.2 s | 9.4 s |
| the agent hangs | 1.4 s | 1.6 s |
| `systemctl restart` of either, as at an upgrade | 0.4 s | 8.6 to 9.9 s |

docs/guide/rollout.md promises SYNCED within 3 s of a hang, and an upgrade with no dropout. No time is served meanwhile.

## Cause

systemd 252 takes `MAINPID=` only from a unit that is starting, running or reloading. When systemd itself sent the signal, the unit is stopping by the time the herald speaks. So it waits for the old process through four states, for `TimeoutStopSec` in each. The agent's own watchdog kills it from inside the unit, which is why a hung agent is not affected.

## The first fix, for a hang alone

The daemon's herald hears its signs of life too. After three quarters of `WatchdogSec` in silence it holds systemd's watchdog off, and at the whole it kills the daemon, while the unit still counts as running. systemd's watchdog remains for a herald that is held up as well, and then acts up to 0.75 s later.

## What failed for a stop

A stop needs the herald to be the main process before it begins, or an `ExecStop=` that waits for the herald with a much shorter `TimeoutStopSec=`.

**Tried, and undone.** A second unit was `PartOf=` the program's and ordered after it, so systemd stopped it first. Its `ExecStop=` ended the program while the herald was still heard, and the herald held the daemon's watchdog off for 2 s.
Beside a frozen disk, `systemctl restart` then took 1.6 to 1.7 s. On a sound one it cost 15 ms, with the program found through its control group. Asking `systemctl` for it cost 100 ms.

But in an emulated VM that runs in real time, the agent was often running again after `systemctl stop`. A test in tests/packaging/test_vcpus.py showed it. The cause was not traced.
One trace has the herald's `WATCHDOG=trigger` in a healthy stop, since systemd took over 0.2 s to reap the program. The guess is that one which comes after the stop has ended starts the unit again.

A short `TimeoutStopSec=` was weighed. A healthy program on a busy machine would be killed for a late extension.

## Fix

All of that worked around one fact: the task that waits for the disk was a thread of the program, so Linux could not report the program's end.
[Disk work in a child process](frozen-disk-hides-a-crash-from-systemd.md) had been turned down, since it "needs a protocol for every file". That was a wrong guess. A child can share its parent's memory and still be a process of its own.

Under systemd, each detached thread now starts such a child, `cotime-disk`, and waits for it. The child runs on the thread's stack and local storage, as after `vfork`, so the C library takes it for that thread. The kernel sends it `SIGKILL` when the thread ends.
The program can always end, and systemd's own watchdog and stop work again. The herald is deleted, with its line, its watchdog and its change of the main process.

These are the seconds until the unit was active again, in an emulated VM whose time is its count of instructions. Each has three runs in one boot.

| | herald, thawed | now, thawed | herald, frozen | now, frozen |
|---|---|---|---|---|
| `systemctl restart` of the daemon | 0.35 to 0.37 | 0.34 to 0.36 | 8.93 to 9.16 | 0.35 to 0.38 |
| ... of the agent | 0.32 to 0.36 | 0.32 to 0.35 | 9.95 to 9.99 | 1.52 to 1.55 |
| either is killed | 0.27 to 0.28 | 0.27 to 0.28 | 0.48 to 0.49 | 0.27 to 0.28 |
| the daemon hangs | 1.05 to 1.18 | **1.21 to 1.43** | 1.30 to 1.45 | 1.32 to 1.45 |
| the agent hangs | 1.38 to 1.50 | 1.38 to 1.51 | 1.55 to 1.70 | 1.39 to 1.52 |

One figure got worse, probably because systemd's timers may ring a quarter of a second late. Of the agent's 1.5 s, 1.2 are its own wait for its last writes.

A child differs from a thread in these ways, each of which needed care:

| difference | what is done |
|---|---|
| A parent that waits in `vfork` counts in the load average | The thread waits in a plain system call, with its signals blocked |
| The rescuer lends a priority only to threads, but a starved child may hold their locks | The thread waits on a priority-inheriting futex that names the child, so the kernel passes the loan on |
| It can be killed alone, with a lock in its hand | The program then aborts, and is restarted |
| It shows the program's mappings in /proc, so `mark` would take it for the holder of a deleted region | The search leaves out processes of that name. One that takes the name hides only itself |
| `getpid` gives its own id | The store asks for the program's, when it stops that for a new mount |
| The journal would show its id on each line | The log keeps a plain thread if it goes to a socket, as the journal is |

One difference remains. A thread that the child starts, such as the log's writer, is out of the rescuer's reach. If a controller starves it just while it holds a lock, the watchdog restarts the agent. We have not seen that.

Outside systemd the work stays in threads. The simulator's pauses go by threads, and were not checked with children. So another supervisor still learns of such an end only at the thaw.

These were weighed on paper: `KillMode=none`, which systemd has deprecated; and a thin parent as the main process, which changes the pid that operators signal.

## What a tester tried

**The log could still hide a crash.** It kept its plain thread whenever `JOURNAL_STREAM` was set. But systemd sets that for either output, so also with `StandardError=append:FILE`. With that file's disk frozen, a killed daemon's end was not reported, where the herald had reported it. The log now asks whether its own descriptor is a socket.

Nothing else failed, so the design stays.

| trial | result |
|---|---|
| 212 faults during saves, each followed by a start: `SIGKILL` or `SIGTERM` for the program, its children or all, and `SIGSTOP` until a watchdog's kill | After each, the version shown was no older than the last of 966 acknowledged saves. No start was refused, and no child stayed |
| A child that outlives its program | It did so after 22 of those. It has its `SIGKILL` by then, so it can only finish one system call. It keeps the store's lock until it is gone, and has none of the program's sockets |
| Limits of 4 to 12 tasks for the agent | It saves with 6 or more, as it does with threads. Without room for a child, the thread does the work |
| `strace` of both programs | Only the children wait for the state folder |
| CPU for one empty piece of work, in three alternating runs on a busy machine | 115, 116 and 133 µs with a thread; 195, 250 and 253 with a child too. The noise of an agent's whole start hid that |
| `prlimit` on a running agent | It does not reach a child that is already there |

## Tests

`test_the_daemon_is_back_in_time_after_a_hang_or_a_restart_beside_a_frozen_disk` is in tests/packaging/test_unit_bugs.py. tests/storage/store/test_ailing_disks.py has `test_systemd_sees_a_crash_or_a_stop_while_the_disk_is_frozen`, and the tests of the child.
