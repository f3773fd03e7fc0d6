# A wait that sleeps in every cycle

## The problem

The [first wait](actuator-wait.md) learned its margin only after a sleep. Once the margin had outgrown the wait, there was no sleep, and so it never shrank.
Any period under about 730 µs could end that way. The margin also followed one wake-up in 400 up to 700 µs, though many of those are stalls that no spin cures.
And a 1 kHz loop woke twice in each cycle.

## The floor

A sleep costs its wake-up, and the spin costs the margin less the lateness. On a busy 32-core cloud VM, at SCHED_FIFO:

| sleep, µs | CPU, µs | lateness, µs: median | p90 | p99 |
|---|---|---|---|---|
| 10 | 38 | 29 | 40 | 81 |
| 80 | 36 | 42 | 61 | 141 |
| 400 | 40 | 54 | 99 | 182 |
| 850 | 43 | 64 | 112 | 199 |

On a quiet one, a wake-up costs 31 µs and is 53 µs late. So the floor is 3.1% of a core at 1 kHz, 12% at 4 kHz and 23% at 8 kHz. Each further 10 µs of margin costs
1% at 1 kHz. Timer slack adds 50 µs to the lateness at normal priority. The library leaves it alone, since a `prctl` could break a program's seccomp filter.

## Designs

`experiments/waits` runs them in turns. A quiet machine, six pairs of guests at SCHED_FIFO. Each cell is the share of ticks over 100 µs apart, and the CPU, in percent.

| | 1 kHz, 22,200 ticks | 1 kHz, 9,000 ticks | 4 kHz, 36,000 ticks | 1 kHz at normal priority, a loop on each core |
|---|---|---|---|---|
| `clock_nanosleep` | 0.108; 3.1 | 0.156; 3.1 | 0.217; 12 | 0.26; 2.3 |
| a spin loop | 0.027; 100 | 0.033; 100 | 0.047; 100 | 43; 49 |
| 0.3.0 | 0.041; 16 | 0.144; 21 | 0.131; 74 | 6.1; 16 |
| one sleep, a fixed margin of 150 µs | 0.063; 14 | 0.144; 14 | 0.058; 58 | 0.84; 9.7 |
| one sleep, and 1 in 25 overruns | 0.050; 5.9 | 0.167; 6.6 | 0.106; 21 | 0.19; 4.6 |
| ... 1 in 100 | 0.086; 8.1 | 0.133; 9.0 | 0.117; 30 | 0.70; 5.9 |
| ... 1 in 400 | 0.045; 11 | 0.033; 13 | 0.525; 59 | 0.71; 8.5 |
| ... 1 in 100, learning from stalls too | 0.072; 8.2 | 0.044; 9.4 | 0.069; 28 | 2.7; 8.0 |
| a long sleep, then a short one | 0.054; 9.7 | 0.111; 12 | 0.136; 38 | 1.3; 8.8 |

The CPU figures are steady. The shares rest on ten to fifty ticks, and one stall of the host moves them a lot, as the 0.525 shows.

- **Two sleeps lose.** We guessed that a short last sleep would wake so promptly that it would pay for itself. It narrows p99 by less than 60 µs, and costs 35.
- **One sleep for a wait of up to 1 ms** saves a wake-up, or 3% of a core. Such a wait still notices a marker within 1 ms, since it ends by then.
- **Wake-ups over 700 µs late are ignored.** That makes no difference on a quiet machine. On a busy core, a longer spin uses up the thread's fair share, and makes it later still.
- **A short wait spins for at most two thirds of its length.** A half and 0.85 could not be told from that by their late ticks, at 4 or 8 kHz. The limit is there to leave the CPU to others in every cycle.
- **Wake-ups allow a sleep if one and a half times their median fits.** A thread that has not slept for 50 ms goes by its soonest wake-up ever, so it tries again. A 50 kHz sampler never does, and so is not made late.
- **Each thread learns for itself.** Lateness depends on priority, slack and CPU, and two racing threads would pass a shared margin between their caches.

## Which quantile

We first took 1 in 400 from that table, and it was a wrong guess. In runs of 45 to 115 s it took 16 to 34% of a core at 1 kHz, where 0.3.0 took 17 to 25%. That quantile lies in the flat
tail of the host's stalls, so the margin wanders up to its limit. 0.3.0 had woken twice a cycle, so its 1 in 400 was really one cycle in 200.

We then replayed a minute of wake-ups from the busy machine through other rules:

| rule | mean spin, µs | over 100 µs late, % |
|---|---|---|
| a fixed 150, 200 or 300 µs | 82, 131, 231 | 0.85, 0.59, 0.40 |
| 1 in 100, 200 or 400 | 141, 191, 247 | 0.42, 0.35, 0.29 |
| 1 in 200 or 400, counting only overruns of under 50 µs | 145, 181 | 0.44, 0.39 |
| 1 in 200 or 400, rising at most once in 20 wake-ups | 169, 235 | 0.39, 0.31 |

Every rule that adapts lies on one curve, and a fixed margin is worse. So the plain quantile stays, at 1 in 200.

## The result

`bench_actuator`, seven pairs of guests. This machine was quieter than that of the runs with 1 in 400, though 0.3.0 took about the same CPU on both. Cells are as above.

| | 1 kHz, 39,900 ticks | 1 kHz, 26,600 ticks | 1 kHz at normal priority, 10,500 ticks | 4 kHz, 72,800 ticks |
|---|---|---|---|---|
| a spin loop | 0.035; 100 | 0.030; 100 | 0.076; 100 | 0.047; 100 |
| 0.3.0 | 0.045; 16 | 0.045; 17 | 0.143; 17 | 0.060; 72 |
| `cotime_wait_until` | 0.038; 10 | 0.071; 11 | 0.114; 13 | 0.066; 35 |
| a cycle | 0.028; 9.7 | 0.038; 11 | 0.086; 12 | 0.076; 33 |
| a cycle with a backup | 0.008; 14 | 0.000; 15 | 0.000; 16 | 0.003; 50 |

One thread is now about as punctual as before, for two thirds of the CPU at 1 kHz and half at 4 kHz. It cannot be much more punctual, since a spin loop is not.
Fewer late pairs take [a second thread](cycle.md).

A thread that sleeps can be woken late by the host, and one that spins cannot. At 4 kHz one sleeping thread left two guests apart 1.5 times as often as a spin loop here.
In the noisier runs it was two to six times: 0.09 to 0.13% against 0.02 to 0.07%. With a backup it was 0.003 to 0.03%.

## Where the late ticks come from

`experiments/late_ticks` times each of a cycle's sleeps, and reads the kernel's count of its waits for a core. These are the ticks over 100 µs late, in one run of each rate at SCHED_FIFO on a busy VM.

| | 1 kHz, of 10,000 | 4 kHz, of 30,000 |
|---|---|---|
| the library asked to sleep past the tick | 0 | 0 |
| another task had the core | 2 | 0 |
| the idle core woke late | 27 | 9 |
| the core stood still while the thread ran | 6 | 3 |

So three in four are the price of sleeping under a hypervisor, and a spin loop would have had the rest too.

## The rule by the length of a wait

| the wait is | it |
|---|---|
| over 1 ms | sleeps in slices of 0.6 ms, to notice a disruption. Then it spins |
| up to 1 ms | sleeps once, and then spins. If its usual wake-ups allow, the sleep is at least about a third of the wait |
| shorter than one and a half usual wake-ups plus 25 µs | only spins. Every 50 ms it tries three sleeps again, and goes by the soonest wake-up. Those three waits may end late |
| under 45 µs | only spins |

So a loop at up to 8 kHz that leaves itself 45 µs of each period keeps within `RLIMIT_RTTIME`.
