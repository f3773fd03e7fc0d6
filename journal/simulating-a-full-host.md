# Simulating a full host

**Superseded in part** by [a crowd that reboots](crowd-that-reboots.md). The simulator now makes each process with one fork, by `CLONE_PARENT`.

## The problem

0.3.0 was tuned and tested on idle hosts. In a trial made beforehand, with 24 busy guests on 8 cores, 13 guests were never SYNCED in 20 s. No test could have shown that.
The benchmark's "busy cores" ran one loop on each core in the suite's own session, where a waking agent preempts the loop at once. A real host shares the CPU between VMs' cgroups, and there
an agent waits for its whole VM's turn. The judge also excused it: a guest that had made one exchange in a long wait, and proved nothing, was "not judged".

## Getting scheduling groups without root

| option | why not, or what it cost |
|---|---|
| cgroups | They need root or a delegated tree, and they change the machine's own set-up. Not built |
| a session for each process | The agent and its loop would be separate groups. That is the easy case again |
| a session leader that forks the agent on demand | The leader needs a turn on a busy core before the agent exists. With 12 guests on a core that is tens of milliseconds, which would count as recovery time. Reasoned, not measured |
| **a leader that keeps one forked understudy ready for each role** | Chosen. A launch is one signal. On 2 busy cores, a guest was launched about every 0.3 ms |

The understudy is forked twice, so that the simulator, as subreaper, becomes its parent and can wait for it. `clone(CLONE_PARENT)` would save a fork, but leaves glibc with a stale thread id.

The simulator itself now starts a session too. Before, it shared one group's weight with whatever else its terminal ran, such as a build on other cores.

With this load, 0.3.0's logic had none of 24 guests SYNCED in 8 s on 2 cores, and used 65% of a core. The benchmark runs the same load by hand, with no simulator, and agreed: none SYNCED, at 72%.

## Where the readers run

Readers inside a guest's group would read only in its turns, and would take part of its weight. At their usual rate, 24 guests' readers also need a third of a core by estimate, where a group's share on 2 cores is 8%.
So each reader process is a group of its own, at SCHED_BATCH, which never preempts on waking. It runs on spare cores if there are any. If not, it reads 2,000 times a second.

## Quotas and real-time loops

Both are acted out by SIGSTOP and SIGCONT from the simulator's one thread, which also does the pauses. A second process could have continued a guest in the middle of a pause.
A quota follows real CPU time, since a sleeping daemon under a quota is stopped only if it wastes its share. Fixed gaps would have hidden exactly that.

Real-time loops use SCHED_FIFO where it is allowed. Raising every other group's nice value was the other way to mimic them. The kernel lets an unprivileged user change one autogroup in 100 ms, so it was dropped.

## The design as it stands

**Scheduling groups.** A host's kernel shares the CPU between VMs, not between their threads. The simulator gets the same effect with no privilege, since Linux
makes a scheduling group of each session. A guest's session holds its agent, loads, actuators and `--app`. The daemon is one more group, and is not pinned. Its weight is a guest's, unless the scenario has `packaged_weight`.
This applies to every scenario that has `packaged_weight`, `cores`, `pinned`, a `load` or a `quota`. It needs `kernel.sched_autogroup_enabled = 1`, and a process that no cgroup's CPU controller covers.
Otherwise threads compete one by one, and the report says so.
The daemon may [take a real-time priority](../docs/guide/rollout.md#priorities) if the simulator may, as the packaged daemon does; `real_time_daemon = false` forbids it. An agent never may, since none in a VM can raise its vCPU.

**Readers.** The built-in readers stay outside their guest's group, so they take none of its share. If the machine has more cores than `cores`, they and the simulator run on the others.
If not, they share the load's cores. They then take at most 2,000 readings a second in each guest, in batches a quarter as often.
The simulator then takes the lowest real-time priority, if it may, so that its faults land on time.
With over 32 guests for each of the readers' cores, a guest has one such reader instead of three. Every reading is judged in all cases.

**Real-time loads** need the right to use SCHED_FIFO. Without it, the loop runs at normal priority, and the simulator stops the agents for the same share of the time, in periods of at least 20 ms.
For loops on the host it stops the daemon too. The report says when it did so.

`packaged_weight` gives the daemon 87 times a guest's weight, where its package gives it 100. `short_slice` exists because Debian 12's kernel has no short time slice, and an agent in a VM cannot shorten its vCPU's.

## What the judge still excuses

A path that is too slow for any proof is not the product's fault, and a slow test machine has one. So the excuse stays, but the exchanges must earn it: they kept coming, and the scenario had no load.
One rule covers both: a wait is judged if the host was busy, or exchanges were overdue, for half of it.

## One vCPU of a guest

SIGSTOP stops a whole process, and a real-time hog on the thread's core needs privilege. So each actuator thread has a timer, whose signal handler sleeps through the gap.
That can strike at any instruction, also while the thread holds a tick. A sleeping wait returns EINTR afterwards, which uses up no tick.

Ticks over 100 µs apart, in 12 s at 1 kHz, with each vCPU away for 1% of the time:

| cores, shared with agents and readers | priority | one thread | two threads |
|---|---|---|---|
| 4 | normal | 5.6% | 0.78% |
| 2 | normal | 13.1% | 4.9% |
| 4, two runs | SCHED_FIFO | 2.1% | 0.017% and 0.033% |
| 2 | SCHED_FIFO | 2.3% | 0.017% |

The first guess was that normal priority would do, since the threads are pinned. It measured the agents and readers on the same cores instead of the stalls. So the actuators take real-time priority where they may, as a plant's do.

Time that the machine's own hypervisor steals adds to both figures. Two later runs of 101,900 ticks, on 4 cores of an overloaded machine, gave 7.85% and 0.85%, which misses a tenth,
and 3.68% and 0.19%, with 7 s stolen. The stolen time of the first was not recorded.

A tick that a guest misses counts as apart. Otherwise a stall of 8 ms would count as one late tick, not eight.

## What the simulator itself adds

The check is the benchmark, which runs the same load by hand, with no injector and one small watcher. These are single runs on 4 cores of a busy machine.

| 256 guests beside a loop on each of 4 cores, no spare core | last guest SYNCED after the boot |
|---|---|
| by hand: shared oscillators; own | 1.55 s; 2.18 s |
| the simulator, at first | 4.5 to 5 s |
| ... each agent maps only its own part of the board, and no needless understudy is made | 3.1 to 4.0 s |
| ... and one reader in each guest, not three | 2.8 to 3.2 s |

Every agent's injector had mapped the notes of all 256 guests, 70 MB, and touched each page. A profile of what is left shows no single cause: one more library to load, the readers' start, and an exec from a larger process.
So with a crowd, trust the benchmark's time after a boot, not the simulator's.

Readers that share the load's cores also cost the agents something. With 24 guests on 2 cores, the agents used 51% of a core, against 37% when the readers had others.

## A mistake: SIGHUP

Gaps stop a guest's applications as one process group, so their root took a group of its own. Its readers stayed behind in the simulator's. When they died, the kernel saw that group become orphaned,
and sent SIGHUP to all of it if any member was stopped. The independent check met this as "the daemon died: Hangup". Now no child stays behind.
