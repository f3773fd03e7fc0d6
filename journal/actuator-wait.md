# Waiting for a deadline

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

So the path is cold in ways that a data prefetch does not reach, and only the caller can run its own code. The manual gives the recipe, and the
benchmark reports both.

All these runs shared the machine with heavy builds (load about 100 on 32 cores), and their p99 shows it: at 1 kHz the spin loop's own ranged from
0.2 to 50 µs. The margin grew with the noise, and with it the CPU, from 21% of a core to 56%.
