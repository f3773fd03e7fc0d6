# The host states the rate

## The problem

After a marker or a boot, a shared guest needed 80 to 115 ms of exchanges before it had a margin of 400 ms, and 15 s before it had 30 s. All that time it measured a frequency that its host knows.
A second cause had not been counted. A settled agent sleeps for 125 ms, and a VM's timers stand still while it is frozen. So after a move the agent did not even look at its marker for up to 125 ms.

## Who knows what

The reference's nanoseconds for each of the counter's are the product of three ratios. The agent knows what it counts for a tick, and the hypervisor how it scales the TSC.
The third is the length of the host's tick by `CLOCK_MONOTONIC_RAW`, and the kernel shows that to nobody.

| way to find the tick | why, or why not |
|---|---|
| the frequency in kHz | It is up to 0.3 ppm off, and 0.04 ppm use up 1 µs in 25 s |
| two brackets of the raw clock, a time T apart | A proof, but good only to about 25 ns / T. A guest that boots with its daemon would barely ride out 25 s. Not built |
| read the vDSO's data page, or trap its `rdtsc` | Exact, but the first depends on the kernel's version, and the second needs a child with a SIGSEGV handler. Not built |
| **the brackets, rounded inwards to the ratios that the kernel can have** | Its multiplier times 600 s of ticks must fit in 64 bits, so those lie about 0.1 ppm apart. One is left after a few tenths of a second. If none is, the daemon states nothing |

The hypervisor's part carries the host's boot id, and the daemon's lies in its announcement. So neither outlives its host, and 0.7.0's programs write zeros over both.

## A claim beside the proof

We could have narrowed the shared oscillator's proof itself, which is less code. But its interval would then age at the stated rate. A wrong rate could leave the truth outside it by a whole one-way delay, which on a lopsided path is over 1 µs.
So both proofs stay as they were, and the statement narrows only the frequency that they give out. A wrong one then costs just its error times the time since the last exchange.

It counts once the exchanges leave it under 64 ppm of room, which is 500 ns in a period. That one rule gives "two good rounds", and makes wide rounds wait for more.
The rate of rounds goes by the margin that exchanges alone have proved. With statements that were wrong by 0.5 to 500 ppm, on paths of 0.12 to 1.6 µs, no SYNCED reading of 96 scripted runs was 1 µs outside its bound.

The price is in an outage. If one begins at once, a wrong statement that has passed two rounds can be 64 ppm off for 30 s. The manual says so.

## What went wrong on the way

The policy had used a long margin as a sign that the estimate was good. A stated rate gives 30 s to any two exchanges, so that sign was gone. We found the consequences one at a time.

| we saw | the cause | now |
|---|---|---|
| Entry in the third round, not the second | Acquisition was judged after the entry, so every guest had waited one round more | A clock that is inside the interval, with a bound of at most 250 ns for each round after the first, enters at once |
| Overshoots of up to 511 ns, in 3 hosts of 200 with gaps and stalls | After a gap the interval is wide, and the clock was sent to its middle so as to be SYNCED | A margin does not settle the estimate before its twelfth round |
| Errors of 622 ns while SYNCED, against 331 before | The first step of 200 ns counted from an edge that recedes in each gap, and pulled the clock back | It never goes back for that: 455 ns |
| Overshoots of up to 742 ns, on 400 drawn paths | On a lopsided, noisy path twelve rounds give a poor estimate. Such a guest used to wait a second | The clock keeps to its first step until exchanges alone prove 400 ms, or for 1 s. Overshoot is 96 ns on 1,000 paths, and the 455 ns became 386 |
| Overshoots of up to 1,161 ns, in 8 of 10 live boots of 256 guests with their daemon | A young daemon stated all the ratios that were left, some 9 ppm of them. The clock ran at one edge of that range, through gaps of 80 ms | The daemon states one ratio, or nothing. Guests that boot in its first half second or so enter as own oscillators would, and get the margin then |

The last was found live, since the virtual host always knew its tick. The one before passed every test that we had, since none drew paths for shared guests. It means that a path of over 1.2 µs still takes a second.

## An agent that takes over

A new agent forgets the statement and asks the host again, since 0.7.0 shares the kept evidence and would hand on a stale one. But it keeps the page's model for as long as that promises more than its own proof.
If the host no longer stated the rate, nothing checked that model. With a rate that was 10 ppm wrong, SYNCED readings were 121 µs outside their bound after 12 s of punctual rounds.
That takes three things at once, but they belong together: `cotime qualify` withdraws a rate when it finds it wrong. A sweep of wrong rates against restarts and withdrawals found it.

| way to mend it | why, or why not |
|---|---|
| Keep the statement in the evidence | An agent of 0.7.0 copies those bytes past a marker, and there is no room to date them |
| Read the statement back from the model | A SYNCED model's growth is a chord, and no bound on the frequency |
| **Hold the inherited model against the proved offset** | It needs no format. A bound that rests only on exchanges always contains that offset, so nothing else can trip it |

## Waking the agent

| way | why, or why not |
|---|---|
| The agent looks at the marker every 16 ms | It needs no reader, but makes nine times the wake-ups, and each can hold up a controller. Not built |
| Whoever marks wakes the agent | Only processes would gain |
| **A reader that sees the marker wakes it, by a futex in the page** | It costs nothing until then, and works in a VM. A read-only mapping is enough |

The manual of 0.7.0 does not ask a seccomp filter to allow `futex`, so a thread with any filter does not ring. Any user can ring, so a ring never ends two sleeps in a row.

## Results

In virtual time, with 20 hosts of 24 settled guests and a frozen counter that comes back 50 ppm off:

| | 0.7.0 | now |
|---|---|---|
| last guest SYNCED after the pause | 118 ms | 16 ms |
| after a boot | 125 ms | 32 ms |
| worst error while SYNCED | 12 ns | 36 ns |

On 400 drawn paths with shared guests, 0.7.0 had 403 dropouts, all in outages of the daemon. There are none now, on 1,000.
Where the daemon runs for 4% of the time, 87 of 15,644 recoveries take over 3 s, against 417 of 14,782 just before this change.

**The live targets are missed.** They are 50 ms for 24 guests on 8 full cores, also beside real-time loops, and 100 ms for 256 on 4. These are alternating runs of `scripts/bench resume`, in ms.
The guests are processes, so their counters run on. The cores were the benchmark's own, but the rest of the VM had a load of about 120, and it loses time to its hypervisor then.

| host | now | 0.7.0 |
|---|---|---|
| 24 on 8 | 38, **126**, 45 | 144, 134, 117 |
| 256 on 4 | **166, 210, 149** | 364, 270, 289 |

The release's code ran on a machine with only these three cases and one other, side by side:

| host | now | 0.7.0 |
|---|---|---|
| 24 on 8 | **59**, 48, 35 | 133, 131, 110 |
| 256 on 4 | **140, 316, 172** | 202, 286, 310 |
| 24 beside loops | **210, 161, 219** | 355, 376, 303 |

Earlier runs had a load of 300 to 400:

| host | before the quicker catch-up | 0.7.0 | after it | 0.7.0 |
|---|---|---|---|---|
| 24 on 8 | 97, 48, 42 | 135, 131, 289 | 222, 99 | 165, 169 |
| 256 on 4 | 238, 307, 455 | 317, 336, 310 | 350, 265 | 334, 475 |
| 24 beside loops | | | 323, 295 | 790, 549 |

No run had a dropout, and our worst error was 143 ns. The noise hides what the catch-up in 4 ms gains, and what a crowd gains because a guest that has entered now makes room at once.

A trace of 192 guests on 3 cores shows where the time goes now. The guests that we looked at needed two to four rounds, as designed. The late ones waited up to 380 ms for a single one of them.
One guess that is left to try: a marker also wakes each agent's main thread, whose work a fair scheduler charges to the guest just as its second round is due.
