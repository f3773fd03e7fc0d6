# The cycle, and its claim

## The problem

The clocks agreed within 100 ns, but the actuators did not. In trials made beforehand, with each CPU taken for 2 to 8 ms for 1% of the time, two guests fired over
100 µs apart at 2.05 to 2.5% of their ticks, with every way of waiting. Two racing threads left 0.05%, and a sleeping backup 0.18%. In those trials a plain claim
fired out of order 15 times in 203,000, which is why no tick is given while another is held.

Each controller also wrote its own periodic timer. The example's took 20 lines, and had to compare disruptions between two waits by hand.

## The claim

| design | verdict |
|---|---|
| One word with the tick's number and a held bit, claimed by compare-and-swap | Not built. An untrusted clock needs more state than a word: the epoch, the disruptions and the pace. A new epoch can also bring a number back |
| A sequence lock around that state | Not built. The loser of every race would find it being written, and it needs its own proof |
| **A try-lock, with the state read outside it only as a hint** | Chosen. Every decision is made again under the lock, from a fresh reading. The lock is the hold that the interface needs anyway |

`tests/model/cycle.pml` searches two threads over four ticks with a disruption (440,000 states), and three threads over three (14 million). It finds each of seven
planted faults. Leaving out the second look gives a tick twice.

The first version decided in one function and spun in another. It fired 1.1 µs after `cotime_wait_until` at 100 Hz, and 200 ns after it at 1 kHz, because the deciding code
was cold. With one function for both, those gaps were 0.76 µs and 135 ns on the same busy machine. On a quiet one they are 230 and 140 ns. The rest is the second look and the locked instruction.

## A holder that goes away

| way to notice | why not |
|---|---|
| A robust mutex | In a forked child it stays locked by a thread that does not exist. Freeing it while it is held corrupts the holder's list of robust locks |
| The holder's thread id, probed with `tgkill` | Three more system calls for a seccomp filter to allow, and ids are reused |
| A thread-specific key for each cycle | Its destructor can run while the cycle is being closed. Python's `join` returns before that destructor has run, so this would be the usual case |
| **One key, and a list of open cycles under a mutex** | Chosen. The destructor and a fork handler walk the list. Waits never take that mutex. The library can no longer be unloaded |

A waiter that finds a tick held spins for about 10 µs, and then looks after ever longer sleeps. A futex would wake it sooner, but would put a system call in the
holder's path, and could not share a sleep with the signal mask. The holder usually takes the overdue tick itself.

## Ticks of an untrusted clock

The returns are paced by the counter, but which deadline do they carry? At first each took the next point of the schedule. A clock that stood at a marker, or
slewed back at half speed, then fell behind those deadlines. On recovery the cycle had to either fall silent or give a deadline again. We chose the second, and
guessed that nobody would mind. The independent check reported it twice in 185,000 ticks, by 42 and 144 ms, and it was right: "at most once" had no exception.

Now an UNTRUSTED return uses up at most the clock's next tick, and otherwise carries a deadline of 0. That also removed a threshold from the restart.

## Racing, or a backup

`bench_actuator`, on a quiet 32-core VM, at 1 kHz and SCHED_FIFO. Seven pairs of guests, with the contenders interleaved. These runs let one wake-up in 400 overrun
the margin, so the spinning threads took more CPU than they [now do](sleeping-wait.md).

| | over 100 µs apart, %: stalls, 103,600 and 39,900 ticks | quiet, 80,500 and 39,900 ticks | over 10 µs late, %: stalls | CPU, %: quiet |
|---|---|---|---|---|
| one thread | 2.29, 1.99 | 0.041, 0.048 | 3.0, 2.3 | 20, 26 |
| with a backup | 0.071, 0.025 | 0.004, 0.010 | 2.0, 2.0 | 24, 30 |
| two that race | 0.069, 0.113 | 0.004, 0.000 | 0.8, 1.0 | 43, 54 |

By the plant's measure the backup is as good as racing, for 4% of a core. So it is offered, and advised. Racing is better only between 10 and 100 µs.
The stalled figures rest on a few dozen coincidences of several ticks each, so they differ by a factor of two or three between runs. Independent stalls would give about 0.02% by themselves.

The backup does better than the trial's 0.18%, probably because it aims its median wake-up at the deadline, and not its timer. Two details:

- At first it raced whenever it woke early, and could win while cold: 7.7% of firings were over 1 µs late, against 1.6% for one thread. It now leaves the other
  thread 10 µs. That gave 4.0% against 1.7%, in another run.
- It sleeps in slices of 10 ms, since the other thread watches for markers. At 100 Hz it adds 0.4% of a core, where a thread with the usual slices adds 6 to 7%.

## Rates

Sampled values at 4,800 Hz have no period in whole nanoseconds. One of 208,333 ns slides by 1.6 µs each second.

| option | verdict |
|---|---|
| A period in fixed point | Not built. It slides more slowly, but tick 0 still leaves the top of the second |
| A second kind of cycle | Not built. It would repeat the rules for disruptions, private epochs and the descriptor |
| **So many ticks in a span of whole nanoseconds** | Chosen. A period is one tick in a span, and a rate is many in a second |

The cycle now keeps ticks' numbers where it kept their times, so `missed` is a difference. Splitting a time into whole spans and a rest keeps the arithmetic in 64 bits.
The descriptor's timer must be set for the next tick itself. One period on is 1 ns out at every third tick, and the timer would then be set again between the tick and its caller.

`CycleOfARate.DISABLED_IsExactAtNearlyEveryTickOfADay` took 414 million ticks in virtual time, through 24 markers, on the reference and again on TAI. Each was on time, and where the formula says. The usual test follows one second of each hour.
