# An agent beside a controller that never yields

**Superseded in part** by [an idle agent's wake-ups](idle-agent.md#the-rescuer-and-the-watchdog-sleep). The rescuer now waits for a timerfd, except on a PREEMPT_RT kernel.

## The problem

A controller at real-time priority that never sleeps owns its vCPU. The agent shares that vCPU in a small guest, and never ran. In an emulated guest with Debian 12's
kernel and no real-time throttle, 83% of an 8 s run on an own oscillator was outside SYNCED. A shared oscillator only puts that off for 30 s.

The agent has to preempt the controller sometimes. The question was how often.

## The options

| option | how |
|---|---|
| never | 0.3.0 |
| always | The timing thread is SCHED_FIFO 98. `experiments/real_time_agent` makes it so |
| **rescued** | Every thread is normal. One more, at 99, sleeps until a thread is overdue, and lends it 98 for 40 ms |

A round is overdue after an eighth of the holdover margin, and at most 1 s. The controller ran at priority 70. Each figure is the median and range of three alternating runs of 8 s,
on a cloud VM whose other cores were compiling. Only ticks in which another thread took the core are counted.

A 1 kHz controller that works for 300 µs and sleeps, as processes (`compare.py build 8 3`):

| oscillator | option | preempted, a second | of those, over 100 µs late | worst, µs |
|---|---|---|---|---|
| own | never | 0 | 0 | 0 |
| own | always | 50 (48 to 53) | 49 (47 to 52) | 1,259 (488 to 1,520) |
| own | rescued | 1.6 (1.1 to 2.1) | 0.4 (0 to 0.6) | 130 (57 to 166) |
| shared | never | 0.2 | 0 | 49 (44 to 51) |
| shared | always | 0.2 (0 to 1.4) | 0.2 (0 to 1.4) | 1,531 (0 to 6,506) |
| shared | rescued | 0 (0 to 0.4) | 0 | 0 (0 to 77) |

A round's period on a shared oscillator is a whole number of milliseconds, so whether it meets this controller's work is luck, fixed for each run.

A 50 kHz controller that never yields, in an emulated guest with Linux 6.1 and no throttle (`in_vm.py 8 3`). The emulator makes a round about ten times longer, so only the ratios carry over:

| oscillator | option | preempted, a second | ms lost in a second | worst, ms | ticks outside SYNCED | least margin, s |
|---|---|---|---|---|---|---|
| own | never | 0.2 | 0.2 | 0.8 | 83% | 0 |
| own | always | 128 (105 to 128) | 317 (227 to 331) | 5.4 (5.2 to 6.5) | 0 | 1.19 to 1.26 |
| own | rescued | 19 (18 to 19) | 47 (45 to 53) | 5.6 (5.1 to 5.8) | 0 | 0.74 to 0.91 |
| shared | always | 8.6 (8.4 to 13.8) | 25 (19 to 56) | 4.2 (4.2 to 8.7) | 0 | 29.9 |
| shared | rescued | 5.1 (5.1 to 5.4) | 13 (12 to 15) | 4.9 (4.8 to 6.1) | 0 | 28.8 |

The rescue wins on both. It matters most for the common controller, which does sleep: an agent that is always real-time would have made 5% of its ticks late by over 100 µs, merely by an upgrade.

It has three costs. Beside a controller that never yields, the worst single delay is no shorter, since a round is a round. The margin there is a third shorter on an own oscillator, though still
above the 400 ms that must be ridden out. And on a shared one, exchanges come once a second, not eight times. "Always" also leaves the main thread starved, which watches the clock source, so it would have needed a second mechanism anyway.

## Details that decided the design

Except where a figure is given, these come from the kernel's source and were not tried.

- **A loan lasts a fixed time, not one round.** The daemon may have given up on a guest that is a second late, so the first round may only book the next. And a thread that gave the priority back by itself
  would be preempted before it began its sleep.
- **The rescuer sleeps in `ppoll`.** A timerfd that each round pushed forward would never wake it. But PREEMPT_RT serves that timer from a kernel thread of priority 1, which the controller starves. Only a real-time
  thread's own sleep is served in the interrupt. For the same reason the rescuer sends a signal: the starved thread's own timer may never have fired.
- **Locks.** The main thread shares locks with the disk thread, the logger and `malloc`. Priority inheritance would cover only our own. So if a thread gets nowhere in its turn, the next turn goes to every thread.
  The rescuer itself takes no lock and allocates nothing.
- **No RLIMIT_RTTIME.** Its count starts again only when a thread wakes as a real-time thread, so it could add up over many loans and kill a healthy agent. The rescuer lends one less than its own priority, and so can always take it back.
- **The watchdog stays at normal priority.** While it is starved, so is systemd, and a kill would only lose the agent for good.
- **The rescuer wakes about once a second** on a settled shared oscillator. To pay for that, the watchdog now looks once a second there, not twice. [Later](idle-agent.md), both stopped waking while rounds are kept.

## Wrong guesses

- That this machine has no throttle, since `sched_rt_runtime_us` equals its period. From Linux 6.12 the fair server gives normal tasks a turn regardless. With "never", the spinning controller was preempted 222 times a second, and stayed SYNCED.
  So that comparison moved into a 6.1 guest.
- That total lateness would show the difference. With the agent on another core altogether, 1 to 4% of the 1 kHz ticks were over 100 µs late, and in one run half. That hid everything, so the controller now counts its own preemptions.

## Programs that are started as real-time tasks

Under `chrt`, all threads have one priority, and a polling daemon on one core never let its own main thread run. Putting the timing threads one lower fails at priority 1, which is systemd's default for `fifo`. SCHED_RR needs a privilege
that the unit lacks. So a responder that spins calls `sched_yield` every few milliseconds, if it is real-time.

## The rescuer's rules, at 96a5feb

| when | the rescuer |
|---|---|
| a round of exchanges is late. The limit is an eighth of the [holdover margin](../docs/reference/holdover.md), but at least 40 ms and at most 1 s. With no margin, it is four times the agent's sleep | gives real-time priority for 40 ms to the thread that makes the exchanges. That thread runs a few rounds, and sleeps between them |
| the agent's housekeeping, which is due about once a second, is 40 ms late | does the same for the main thread |
| one of them still got nowhere | does the same for all of the agent's threads, since another may hold a lock |

A thread that is late but still gets CPU time is left alone. One that gets none first has priority 1 for 10 ms, which puts it into the controller's next sleep. It outranks the controller only if that gave it no time either.

Such a controller is therefore interrupted about 5 times a second on a shared oscillator, and about 20 times on an own one. The longest interruption is one round.

The rescuer also gets the commands of root and of the agent's own user answered. During such a command, and for 0.4 s after it, the controller loses about 0.15 ms in every 2 ms, and no round is left over 40 ms late.
