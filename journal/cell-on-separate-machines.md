# A cell on separate machines

## The question

Do cycles on TAI stay trusted on hosts whose system clocks a real chronyd steers, through the loss of their source, a failover and a daemon's death?

One machine cannot answer that, since its clock may not be steered. [The cell's benchmark](cell.md) uses mock clocks, and its one trial with chronyd was on emulated VMs, where chronyd once broke the limit of 10 ppm unnoticed.

## The answer

Yes, while chronyd keeps to the declared limit. The daemon's failures, the source's loss and the failovers cost **no cycle of 4.5 million**.
Two things did cost cycles, both as the manual says: chronyd's steps after a host's boot, and a chronyd that polled every second through 5 ms of added jitter. One more cycle was lost to a stall of a whole host.

## The plan

Four VMs are the fewest that make [the manual's cell](../docs/guide/cell.md): three hosts of 4 cores, and a time source of 1 core. Each host runs chronyd, the daemon and its standby with that page's settings, and three axes at 1 kHz that also stamp on TAI.
Each of these comes three times: a quiet stretch; the daemon's kill, hang and absence of 30 s; the source's loss and return; a host's death and its axis's start on another; and added jitter on the network.

We count the lost cycles and find the cause of each, check every translation against its own host's `CLOCK_TAI`, and keep chronyd's tracking log beside them.
We expect no loss but where a hypervisor stops a whole host, or where jitter shakes chronyd's estimate of the frequency. The scripts are in [experiments/cell_machines](../experiments/cell_machines).

## The run

There was one run, of 18 minutes, on the product as of aa4235be. The machines were cloud VMs on AMD EPYC processors, with Linux 7.3 and the clock source `tsc`. Each host passed `cotime qualify`.
Before chronyd started, no system clock moved against its raw clock by more than 21 ns in 10 s, so nothing else steered it. Debian's chronyd 4.3 then corrected them by about 6, 28 and 30 ppm.
The network was a tunnel with software timestamps. A host's median round trip to the source was 1.6 to 2.2 ms, and a tenth took over 2.7 to 4.0 ms.

The daemon's failures and the source's loss came first, in three rounds, on all hosts at once. chronyd polled every second, though its `Skew` was already 1.5 to 2.6 ppm, at which the page says to poll every 4 s. We kept the harsher setting on purpose.
Then each host in turn had all its programs killed, and came back 10 s later with its clock set 0.2 s ahead and a drift file. Two came back with polls of 4 s, and one with polls of 1 s. The jitter came last.

A cycle is lost if its tick is untrusted, or one of its four stamps is not SYNCED on TAI. *Steering* is the most that the system clock's rate changed within 10 s, as an axis measured it against the raw clock. The limit was 10 ppm.

| stretch | cycles | lost, in each of the three | cause | steering, ppm | chronyd's frequency moved in 10 s, ppm | its worst skew, ppm |
|---|---|---|---|---|---|---|
| quiet, 15 s | 404,104 | 0; 0; 0 | | 5.4 | 1.4 | 4.6 |
| the daemon is killed, and started at once | 164,566 | 0; 0; 0 | | 4.6 | 0.8 | 5.6 |
| it hangs for 5 s | 242,350 | 0; 0; 0 | | 4.9 | 1.3 | 6.9 |
| it stays away for 30 s | 946,727 | 0; 0; 0 | | 5.2 | 1.9 | 6.9 |
| the source is cut off for 45 s | 1,213,494 | 0; 0; 0 | | 4.2 | | |
| it returns | 665,165 | 0; 0; 0 | | 5.8 | 2.8 | 4.7 |
| a host dies: the axes of the settled hosts | 902,313 | 0; 0; 0 | | 5.4 | 1.6 | 7.4 |
| that host comes back: its own axes | 1,157,405 | **226,640; 275,178; 99,731** | chronyd's 10, 14 and 24 steps | | 50 | 180 |
| 5 ms of jitter for 80 s, and 25 s after: the two hosts that poll every 4 s | 2,184,883 | 0; **1**; 0 | a stall of the host | 5.7 | 1.3 | 4.4 |
| ... the host that polls every second | 941,755 | **59,817; 239,616; 296,890** | chronyd broke the limit | **24.6** | 25.2 | 22.4 |
| the time between these | 1,921,058 | 0 | | 6.2 | 6.4 | 13.5 |

A moved axis had its first whole cycle 33 to 43 ms after its start, and within 1 s of the order to kill its host. It was a process, so no VM's boot is in that.
cotime reported the source lost 9 to 10 s after each cut, and following again within 2 s of its return.

No core was isolated, and the hypervisor held the axes up for as long as 50 ms. So 3.3% of the ticks were over 50 µs late, and 126,350 more were missed altogether. Neither counts as lost here. [Another row](lost-cycles-benchmark.md) counts hold-ups.

### Wrong answers

We checked 43.0 million translations, each between two reads of its own host's `CLOCK_TAI`. **216 were outside their bounds, all just after a step by chronyd,** on a host that had come back. So were 42 ticks that fired early.
That was at six of the 48 steps, and lasted 5 ms at most. The manual [allows 20 ms](../docs/reference/utc.md#steps-and-broken-limits), and these show that the check can see a wrong answer.
Apart from those, no SYNCED translation was more than 75 ns outside its two reads, and the widest bound was 407 ns. No tick came twice, and no reading of the reference was wrong.

### A host that comes back

TAI was trusted for good 85 and 97 s after the boot with polls of 4 s, and after 40 s with polls of 1 s. The page's `makestep` steps at 100 µs, which this network's noise passes again and again.
On both slower hosts, 10 s went by with no step, so TAI was trusted for 2 and 6 s before the next one. We had not foreseen that. The page now says to wait by the clock, and not for the first trusted tick.

Each host also trusted TAI for up to 3 s before chronyd's first step, while it was 0.2 s from the others. Its kernel had kept the TAI offset, since only the programs had been killed. At the first start, chronyd set that offset together with its first step.

### Added jitter

Each packet that a host sent was delayed by up to 5 ms, at random. With polls of 1 s, the 64 good samples were gone after a minute, and chronyd's frequency then swung by up to 25 ppm in 10 s.
cotime counted three breaches, and suspended the limit for 20 s, for 99 s, and for over 100 s until the run ended. With polls of 4 s the limit held, though the skew never came under the page's 1 ppm. A spell of 80 s replaces only a third of those samples, so a longer one may do worse.

**The first breach went unseen for 16 s,** in which the steering was 10 to 17 ppm. No translation was wrong meanwhile: they are never more than 20 ms old, and the bound has other slack. We asked for no far deadline, which is [what such a breach misleads](bugs/slight-breach-misleads-deadlines.md).
The doctor named the breach, but its fix spoke only of `maxslewrate` and `makestep`, which were already right. It now advises polls of 4 s too.

The one cycle that the other hosts lost had a trusted tick and an unbounded stamp. Its axis had not run for 17 ms, and the host logged `utc_daemon_stalled` for 20.2 ms. That is [the loss that one machine showed](cell.md#why-cycles-were-lost-on-the-overloaded-machine).

We kept polls of 1 s as the page's first choice, since its check of `Skew` sent us to the setting that held. Polls of 4 s lengthen the wait after a boot from two minutes to five, and take four times as long to miss a source. We did not run the daemon's failures or the source's loss with them.

## What the network hides

The fastest round trip between two hosts took about 1 ms. So no exchange over this network can prove that they agree to better than **500 µs**, and a constant asymmetry within that is invisible to chronyd and to us.
This run therefore says nothing about axes that fire within microseconds of each other. That needs hardware timestamps, and an oscilloscope.

A probe of our own compared each pair of hosts 20 times a second, in both directions. These are its medians over 10 s, which have tens of microseconds of noise.

| when | the furthest that two hosts were apart, µs |
|---|---|
| before the first loss of the source | 145 |
| after each of the three losses | 390; 170; 300 |
| in the added jitter, the two that poll every 4 s | 500 |
| ... the one that polls every second, from the others | 1,260 |

chronyd's own median offset in those rounds was only 3 to 8 µs. The page had called `System time` the distance from the source, and had told the reader to expect tens of microseconds. It now says what that figure leaves out.
The page also put the drift without a source down to the crystals, with 0.1 ppm as its example. Here two hosts parted by some 250 µs in 45 s, or 5 ppm, because each kept a noisy last estimate of its frequency. The ticks were trusted throughout, as the page warns.

## What was not run

- The machines had no systemd, so we started the programs ourselves with the page's settings, and not from the packages. No watchdog ended the hang, and the daemon had no extra CPU weight. We added only logs and paths to chronyd's file.
- Guests were processes that shared their host's oscillator and had no ring. So the steps with `virsh`, the live move among them, were not run, and a moved axis started with no stored calibration.
- There was no PTP grandmaster, and no real reboot.

Steps 5 and 6 ran as written on each host: `cyclictest` under `cotime run` had no untrusted tick in 10 s, and the doctor said `healthy`. Until we made `/run/chrony`, as Debian's chronyd does, it warned that it could ask no time daemon.
