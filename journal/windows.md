# Fixed windows against glances, and the guests' budget

## The problem

256 guests on 4 cores took about a second to come back from a pause, and 78% of a core once settled, where 0.5.0 took 55%. The targets were 250 ms and 25%.

## Trials made beforehand

A prototype with no wire format, page or slewing had fixed windows in place of bookings. These are milliseconds from a marked pause until the last guest is SYNCED.

| | 24 on 8 cores | 256 on 4 | 1,024 on 8 | dropouts |
|---|---|---|---|---|
| 0.5.0 with the packaged weight | 189 | 538 | 950 | 0 |
| the prototype, with no priority | 168 | 225 | 523 | 917 |
| the prototype, always real-time | 162 | 198 | 198 | 0 |

It took 27% of a core for 256 guests, against 50%. A doorbell cut that to 10%, but nothing can ring one across a VM's boundary. One multicast Sync gained nothing clear, and a neighbour could forge it.

## Windows in the product

`experiments/windows/windows.patch` cuts each tick into 65 windows of 120 µs, and deals them to the responders in turn. Agents need no change. It has three forms:

- **Unbooked.** Every window is open for 20 ms after any request, and otherwise one in each tick. Each sweeps all the lanes.
- **Booked.** Windows are open only while a booking is due, and sweep only those guests' lanes. A responder lingers for 30 µs after a request.
- **Booked, brief.** The same, but a window ends at the first lull.

`experiments/windows/compare.py` ran each three times on an otherwise idle VM with 32 vCPUs, the contenders side by side on cores of their own. Each run has two pauses. *Before* is the glances as they were.
All the others have the two changes further down. No reading was wrong.

| load | | dropouts | after a pause, ms | CPU, % of a core |
|---|---|---|---|---|
| 256 on 4, shared oscillators, weight and priority | before | 0 | 799 to 1,031 | 62 to 76 |
| | **glances** | 0 | 280 to 451 | 49 to 58 |
| | unbooked | 2 | 803 to over 12,000 | 148 to 177 |
| | booked | 0 | 352 to 694 | 52 to 55 |
| | booked, brief | 0 | 351 to 1,052 | 48 to 59 |
| 1,024 on 30, likewise | **glances** | 0 | 397 to 536 | 176 to 202 |
| | unbooked | 0 | 766 to over 12,000 | 574 to 793 |
| | booked | 0 | 424 to 609 | 178 to 219 |
| 24 busy guests on 4, likewise | **glances** | 0 | 188 to 213 | 9.3 to 10.0 |
| | unbooked | 0 | 201 to 215 | 22 to 24 |
| | booked | 0 | 186 to 207 | 8.3 to 8.5 |
| | booked, brief | 0 | 190 to 204 | 7.5 to 8.2 |
| 24 on 4 idle cores, no weight or priority | **glances** | 0 | 178 to 193 | 7.4 to 8.6 |
| | unbooked | 0 | 191 to 198 | 24 to 29 |
| | booked | 0 | 186 to 210 | 5.9 to 7.6 |
| | booked, brief | 0 | 177 to 195 | 5.9 to 7.6 |
| 24 busy guests on 2, own oscillators, neither | **glances** | 0 | 413 to 950 | 56 to 64 |
| | unbooked | 0 | 468 to 1,158 | 49 to 51 |
| | booked | 0 | 700 to 1,222 | 49 to 57 |
| | booked, brief | 0 | 511 to 1,401 | 50 to 54 |
| 128 on 2, likewise | before | 8 | 1,448 to 1,820 | 134 to 149 |
| | **glances** | 0 | 1,110 to 1,949 | 126 to 135 |
| | unbooked | 2 | 1,144 to 2,531 | 121 to 136 |
| | booked | 3 | 928 to 1,822 | 135 to 151 |
| | booked, brief | 0 | 946 to 1,486 | 129 to 149 |
| 256 on 4, likewise | **glances** | 0 | 739 to 1,261 | 211 to 234 |
| | unbooked | 0 | 912 to 1,329 | 201 to 211 |
| | booked | 0 | 751 to 1,004 | 211 to 224 |
| | booked, brief | 0 | 696 to 970 | 205 to 225 |

On own oscillators the CPU time was taken 1.5 s after the boot, and includes the agents' first storing of a calibration. With 128 on 2, neither change applies, so the 8 and the 0 differ by chance.
Runs of 1,024 on 4 were cut off after 45 s, for every contender.

On a VM whose every core was also building and testing, with the guests allowed half of the cores and the daemon no privilege, one run each gave these dropouts:

| | glances | booked | unbooked |
|---|---|---|---|
| 256 on 4 | 4 | 733, and never all SYNCED | 687 |
| 128 on 2 | 13 | 30 | 75 |

**We kept the glances.** The prototype's gain did not come from its windows. Its round cost 2 µs, not 55, its guests did not rest, and a shared array of flags told it which lanes to look at.
The product cannot trust such an array, and we take the sweep of every lane to be what sinks the unbooked form.
Booked windows are simpler than glances, and up to a fifth cheaper with 24 guests. But they recover no sooner, and they collapsed on the busy machine, where the responders got 500 turns a second and the glances 2,500.
A responder that glances does so less often when it wakes late, and windows have no such brake. The brief form is the one to try again. It was not run on the busy machine or the large host.

## Where the CPU time had gone

Half of it was the agents' spinning. In a crowd the responders were always raised, and each turn was followed by the 475 to 760 µs of rest that protects a controller, though there was none.
A raised responder now outranks only normal tasks, and rests for four times its turn. Controllers are [another matter](calls.md).

## The guests' budget

Every guest rested as if all of them had one core to spin on, whatever the host had. That is why rests that grew with the crowd [once broke a large host](real-time-responders.md#the-growing-rests-were-taken-out-again).
The daemon now says how many cores they may use: half of its own if it may rise above them, and otherwise a quarter. With that, a guest that waits to enter pays for a vain round in full, and only a SYNCED one has its rest capped.

## Each by itself

256 on 4 with weight and priority, in two alternating runs on the busy VM.

| | after a pause, ms | CPU, % | |
|---|---|---|---|
| before | 900 to 1,225 | 87, 94 | |
| turns that rest for four times their length | 449 to 535 | 67, 73 | kept |
| and a budget of two cores | 366 to 571 | 60, 78 | kept |
| and rounds at least 31 ms apart | 329 to 498 | 65, 72 | no gain |
| and groups of 128 places, not 32, with shorter rests for responders | 347 to 376 | 52, 55 | not kept: it wakes 128 guests at once, which is a herd, and was not tried without privilege |
| or a scheduler slice of 1.3 ms for agents, with those rests | 359 to 425 | 53, 61 | not kept: an agent cannot ask that for its vCPU |

On 32 idle vCPUs, in three alternating runs of the benchmark, with no dropout or wrong reading:

| | | after a boot, s | after a pause, s | after a restart, s | CPU, % |
|---|---|---|---|---|---|
| 1,024 on 32, no weight or priority | before | 3.49 to 4.02 | 1.44 to 1.98 | 2.46 to 2.75 | 144 to 152 |
| | after | 3.19 to 3.29 | 0.60 to 1.01 | 1.53 to 2.23 | 171 to 194 |
| 512 on 32 with applications, with both | before | 2.08 to 2.14 | 1.59 to 1.78 | 1.59 to 1.85 | 130 to 135 |
| | after | 0.73 to 0.81 | 0.27 to 0.46 | 0.32 to 0.35 | 143 to 145 |
| 256 on 4, with both | before | 1.48 to 1.53 | 0.71 to 0.78 | 0.74 to 1.18 | 71 to 76 |
| | after | 1.07 to 1.25 | 0.31 to 0.35 | 0.37 to 0.42 | 58 to 61 |
| 1,024 on 8, with both | before | 3.65 to 4.62 | 1.71 to 1.96 | 1.79 to 2.01 | 173 to 180 |
| | after | 3.37 to 4.76 | 0.73 to 0.92 | 0.60 to 1.01 | 202 to 239 |

A large crowd pays for this with more CPU time. **The last row may flatter the change.** In those runs the responders had [inherited a priority with no bound](calls.md#what-went-wrong), and they were not repeated.

## What limits it now

A settled round in that crowd costs its agent about 160 µs, half of it spinning, and the daemon 65 µs. At 2,048 rounds a second that is 46% of a core, so 25% cannot be had by better meetings alone.
After a pause, the traced guest woke 30 to 60 ms late for each of its first rounds, since the cores were full of other agents. Its own rests were the lesser part.
[Lingering](lingering.md) took up both.
