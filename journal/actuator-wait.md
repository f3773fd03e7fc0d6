# Waiting for a deadline

**Superseded in part.** The margin described here was later replaced: see [sleeping-wait.md](sleeping-wait.md).

A plain sleep woke 105 to 200 µs late at the median, and a spin takes a whole core. So the wait sleeps, then spins for a margin that follows
a high quantile of its own wake-ups: up by a quarter when overrun, down by 1/1792 otherwise.

Nothing can wake a sleeper when a hypervisor raises a marker, so the sleep is cut into slices of 600 µs. In four runs of 300 trials a wait returned
UNTRUSTED 0.40 to 0.45 ms after the marker at the median, and 0.77 to 0.84 ms at p99. The worst was 1.01 ms. The slices cost CPU: at 100 Hz the
wait took 7 to 10% of a core, where one plain sleep took under 1%.

## Late after a punctual wake

At 100 Hz, `bench_actuator` showed a median lateness of 1.9 to 3.4 µs, against 0.1 to 0.4 for the spin loop. The margin was not the cause: the reading
that ended the wait was 15 to 17 ns late. The time went between that reading and the caller's next one, on a path last run 10 ms and many sleeps before.

| Try | Median at 100 Hz |
|---|---|
| Nothing | 1,939, 2,618 and 3,434 ns |
| Prefetch the caller's code, the stack and the library before the spin | 2,054 ns; no clear gain, so removed |
| The caller runs its firing path once, 30 µs early | 75 ns, beside 95 for the spin loop |

We concluded that a prefetch cannot reach what is cold, and told callers to rehearse. That was half wrong, as the next section shows.

All these runs shared the machine with heavy builds (load about 100 on 32 cores), and their p99 shows it: at 1 kHz the spin loop's own ranged from
0.2 to 50 µs. The margin grew with the noise, and with it the CPU, from 21% of a core to 56%.

## Curing it without a rehearsal

All variants took turns of five firings in one process, on a busy machine; the figures are medians at 100 Hz from two such processes.

| Where the last spin runs, and what is prefetched | Lateness, ns |
|---|---|
| A bare spin loop | 86 to 88 |
| In the library; nothing | 3,400 to 4,800 |
| In the library, through the same `cotime_now` that the caller uses next | 3,500 to 3,700 |
| That, and ten lines at the return address | 2,200 |
| That, but five lines at each word on the stack | 1,300 to 1,400 |
| That, but 16 KiB round the return address | 930 to 960 |
| The last 3 µs in the caller's function, after ten lines at the return address | 79 to 83 |

So prefetching removes up to three quarters, and the rest goes only when the caller's own page has been run. A header can arrange that: the wait is now
an inline loop of `cotime_now` and `cotime_wait_step`, which holds all the logic and does the sleeping. The exported function is the same loop.

With a further function on another page in the benchmark, the prefetch of what the stack points to still earned its place: 110 ns against 330 to 350
for the inline loop, and 1,100 against 2,100 to 2,500 for the exported function. Its first version measured no gain at all, because the compiler had
deleted a function that held only prefetches. Running the caller's code speculatively, through a mispredicted return, was not tried: it breaks shadow stacks.

## The tail is the machine's

A spin loop that never sleeps loses 2.2 to 3.9% of its time in gaps of over 1 µs. Sorted by phase, 250 gaps a second fall on the guest kernel's 4 ms
tick and make 1.3 to 2.9% of the time. The other 500 or so a second match no timer interrupt in the guest, so they are taken to be the hypervisor's.
A sleep does not provoke them: 40 to 400 µs after a wake-up the share was 1.8 to 3.1%, against 2.6 to 3.4% with no sleep.

More than one firing in a hundred lands in such a gap, so p99 is the length of some gap, for any way of waiting. The old benchmark hid this. Its exact
periods kept step with the tick, so a turn of 200 ms was hit throughout or not at all, and the spin loop's p99 ran from 0.11 to 9.9 µs. Periods now vary by
a tenth, and it reports the share of firings over 1 µs late. Three runs on an idle VM:

| | p50, ns | p99, µs | over 1 µs, % | CPU, % |
|---|---|---|---|---|
| 1 kHz, spin loop | 77 to 81 | 18.0, 28.8, 21.8 | 2.2 to 2.6 | 100 |
| 1 kHz, wait | 87 to 98 | 15.7, 32.3, 15.5 | 1.7 to 2.5 | 16 to 25 |
| 100 Hz, spin loop | 100 to 261 | 15.4, 24.8, 12.7 | 2.4 to 12 | 100 |
| 100 Hz, wait | 97 to 105 | 16.2, 13.7, 10.4 | 1.5 to 2.1 | 5.5 to 6.5 |
| skew of four spinning threads | 28 to 48 | 11.1, 21.0, 10.3 | 2.6 to 3.2 | |
| skew of four waiting threads | 33 to 45 | 14.5, 19.3, 10.3 | 2.1 to 2.8 | |

The skew between guests has the same cause, with four chances at each firing; threads that share one clock and never sleep show it too.

Late wake-ups are not the tail. A margin that lets one in 2,000 overrun, not one in 400, took 26 to 45% of a core at 1 kHz, and left 1.4 to 2.1% of firings
over 1 µs late at 1 kHz and 1.6 to 3.2% at 100 Hz. The rule stays.

In two of those six runs, one of 300 waits noticed a marker later than 1 ms: after 1.3 and 4.3 ms. Bare sleeps of 600 µs overran 1 ms in 3 of 25,000, by up to
1.7 ms, and the guest's run queue accounted for none of them. The wake-up itself comes late from the hypervisor, which a shorter slice would not cure.
