# Putting unchanged programs on one schedule

**Superseded in part** by [one clock for a run](one-clock-for-a-run.md), [replaced calls](replaced-calls.md) and [relative sleeps](relative-sleeps.md). No thread has an offset of its own now.

## The problem

Only a program written around libcotime fired in phase with other guests. A plant's controllers begin at "now plus a period" on `CLOCK_MONOTONIC`,
so their phase is an accident of their start. No steering of a clock mends that, and 100 µs of skew corrupts motion.

## Trials made beforehand

A throwaway preloaded library, with guests as processes on a busy machine, for seconds at a time. The skew between two guests at 1 kHz:

| | median | p99 | CPU |
|---|---|---|---|
| cyclictest alone | 201 to 452 µs | | 1.5% |
| `CLOCK_MONOTONIC` replaced by cotime's clock | 130 to 476 µs | | 7% |
| the first deadline moved onto a grid | 0.06 µs | 2.4 µs | 7% |
| the same with no spin | 8 µs | 37 µs | 1.6% |
| LinuxCNC alone | 84 to 243 µs | | |
| LinuxCNC on the grid | 0.06 µs | 4.5 µs | |

Replacing the clock also made Java's and Python's timed waits hang or end early, since the kernel got deadlines on the wrong clock. A private clock for the periodic thread left them working.
Moving a sleep that came only once ended it 0.6 ms early, so a thread is moved only when its period has repeated. Static, Go and setuid programs were out of reach.

## Whose clock moves

A loop that fires on the host's ticks gains or loses against the kernel's clock. At 50 ppm that is 4 s a day, which trials of seconds could not show. The first two options were lost on this arithmetic, and not built again.

| option | what goes wrong |
|---|---|
| No clock moves; each wake-up waits for the next tick | The loop sees itself up to a period late, and LinuxCNC skips its sleep when it is behind. A tick is dropped or doubled every 20 s |
| Only the loop's thread has a moved clock, as in the trial | A watchdog thread that compares the loop's last stamp with its own clock is seconds out after a day |
| **One offset for the whole run, which starts at zero, and deadlines translated for the kernel** | Every call that takes a deadline must be replaced. A read costs more |

The offset falls when the kernel's clock is the faster, so each process keeps its latest reading. That is the cost: `clock_gettime` took 33 to 43 ns against 24 to 32 with one thread,
and 169 to 192 ns against 27 to 29 with three that did nothing else (three alternating runs).

Two loops whose deadlines are 300 µs apart cannot both fire on one tick and look punctual on one clock. So a second loop's thread has an offset of its own, within a period of the run's.
A second timer of one thread gets none, since that thread's clock would flip between the two and stand for most of the time. It takes the tick after its deadline.

A timer for chores, once a minute, is a multiple of 1 ms too. Putting it on its own grid would step the clock by up to a minute. So beyond 100 ms a loop gets only the grid that the user named.

The loop uses `cotime_wait_until`, and not a cycle's wait. The program owns its deadlines: it may catch up or skip, whereas a cycle always gives the newest tick. For UTC and TAI it reads the time through a cycle.

## What the command is

It could have executed the program in its own place, which gets signals exactly right. But the report would then come from a stray process after the program's end, and systemd would kill that first.
So it stays as the parent, as `timeout` does. The price is that a signal sent to the whole process group, other than by a terminal, reaches the program twice.

A report is asked for by process id, since every signal may be the program's: cyclictest takes SIGUSR1 for its own.

## Measurements

All on a VM whose other cores were compiling and testing, with a load of 11 to 70 on 32 cores. The daemon, both agents and both loops shared three cores. The loops had `SCHED_FIFO`.

| 1 kHz | median skew, µs | p99, µs | CPU of the busier loop, % | in phase after the resume, ms |
|---|---|---|---|---|
| *target* | *1* | *10* | *15* | *1,000 after SYNCED* |
| cyclictest, `scripts/bench unchanged` | 0.29, 0.28, 0.30 | **26, 110, 34** | **16.1, 17.7,** 14.7 | 99, 56, 247 |
| LinuxCNC, likewise | 0.33, 0.23, 0.42, 0.47 | **145, 24, 173, 16** | **35.8, 15.4, 35.6, 16.7** | 81, 65, 146, 48 |
| both alone, in those runs | 13 to 485 | | 2.6 to 3.6 | |
| cyclictest on the real counter, at a load of 11 to 25 | 0.38, 0.31, 0.25 | **11, 33,** 8.9 | 14.9, **17.6,** 13.8 | |
| LinuxCNC, likewise | 0.31, 0.30, 0.26 | **14, 18, 17** | 14.3, **17.1, 15.6** | |

Two earlier runs had own oscillators, and LinuxCNC at normal priority. They gave cyclictest a p99 of 32 and 63 µs for 15% and 26%, and LinuxCNC 1,983 and 142 µs for 44% and 20%.

**So the p99 and the CPU mostly missed their targets there.** Both follow how late the machine wakes a thread, since [the wait](sleeping-wait.md) spins for that long.
A shorter spin would trade one miss for the other. [Beside other benchmarks](reviews/goal-figures.md) the p99 still missed in four runs of six.

With the same code on 32 quiet vCPUs of an AMD EPYC, the two programs ran side by side and nothing else did. Commits 78684ca and 7a02b92 took turns, and one run of twelve missed.

| 1 kHz | median skew, µs | p99, µs | CPU, % | in phase after the resume, ms | median skew alone, µs |
|---|---|---|---|---|---|
| cyclictest | 0.14 to 0.23 | 4.1, 1.5, 3.4, 4.2, 8.8, 4.1 | 7.4 to 9.6 | 32 to 93 | 50 to 488 |
| LinuxCNC | 0.08 to 0.28 | 5.9, 5.2, 3.5, 6.2, **13,** 4.8 | 7.9 to 10.6 | 37 to 96 | 282 to 470 |

A loop that calls libcotime itself does about the same. These are one loop's true lateness and its CPU, in three alternating runs of 3 s:

| | median, µs | p99, µs | CPU, % |
|---|---|---|---|
| `cotime_cycle_wait` | 0.46, 0.43, 0.22 | 4.7, 4.1, 2.5 | 16.3, 14.6, 13.1 |
| `clock_nanosleep` under `cotime run` | 0.75, 0.48, 0.33 | 4.2, 15.4, 3.3 | 14.0, 17.1, 12.6 |
| a timerfd under `cotime run` | 0.37, 0.42, 0.35 | 3.8, 4.4, 2.7 | 17.0, 14.5, 15.4 |

A timerfd rings 300 µs early, but by no more than a share of its period:

| share | 8 kHz: median, µs | p99, µs | CPU, % | 4 kHz: median, µs | p99, µs | CPU, % |
|---|---|---|---|---|---|---|
| a half | 0.7 to 2.3 | 75 to 84 | 42 to 43 | 0.21 to 0.25 | 42 to 119 | 39 to 40 |
| **three quarters** | 0.17 to 0.18 | 23 to 58 | 63 to 64 | 0.23 to 0.31 | 10 to 55 | 47 to 50 |

Each had three runs, one option after the other.

## A wrong guess

At first a loop followed any clock that had a bound. We feared that it would follow the fast slew after a frozen pause, and fire a burst of 30,000 ticks.
It did not: after a loss of 0.5 s and of 30 s, three runs each, the program's clock moved by under 1 ms. A loop now locks only on a trusted clock all the same,
and lets go when the bound passes an eighth of its period. No test tells the two rules apart.

## Not done

Loops on `CLOCK_REALTIME` or `CLOCK_TAI` are reported and not moved. Moving them would make the program's calendar wrong, and such a program has usually chosen its phase.

## The rules for unusual programs

The guide describes a program with one loop. These are the rules that we first settled on for the rest. [One clock for a run](one-clock-for-a-run.md) has since replaced the threads' own steps.

All threads and processes of a run see one clock, with these exceptions:

- If there are several loops, each one's thread has its own step. Their clocks then differ by less than the longest period.
- If one thread serves several timers, only the first looks punctual. Each other one fires on the tick after its own deadline. As it locks, it fires once off the schedule, so as not to hold up the thread.
- `CLOCK_REALTIME` is never moved. So a relative timer that was made on it is punctual by `CLOCK_MONOTONIC`, and may look early by the calendar.
- Programs outside the run and the kernel's timestamps keep the kernel's clock, which drifts away by some parts in a million. The time-outs of `poll` and its kin, and timers that are not moved, keep that clock's rate.

A loop that is slower than both 100 ms and `--period` fires on some tick of `--period`. To make such loops fire together, give their own period.

A timer with relative times is moved on any clock, with or without `epoll`. Its descriptor becomes readable about 300 µs early, and the read waits for the tick. A process may have 64 such timers.

The clocks never go back, and no sleep ends early by them. Deadlines for locks, condition variables, semaphores and timers are translated for the kernel.
A read takes about 10 ns longer, and 150 ns longer while several threads read without a break.

| when | the loop |
|---|---|
| the bound passes `--max-error` | keeps to the schedule as well as the clock can. Its ticks count as untrusted |
| the bound passes an eighth of the period too, or there is a pause or a move | keeps its pace by the kernel's clock. Its ticks count as untrusted |
| the clock is trusted again | regains the phase at once, with one short period |

The signal of `--on-untrusted` goes to each process that has a loop, also at the start if the clock is not trusted then. A tick that the program skipped counts as late.
After 5 s the command warns of a period that does not fit, and if no thread has locked or no tick was on time. With no clock page it exits 3, and it refuses a program with 2.
