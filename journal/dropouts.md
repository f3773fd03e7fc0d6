# Which dropouts the proof forces

All figures are from virtual time.

## Random faults

400 hosts of `scenarios/fleet.toml` had 5,075 dropouts, at most 4 for one guest. We expected to find faults in admission, and set each dropout beside the faults around it.

| when SYNCED was lost | dropouts | forced? |
|---|---|---|
| the guest's own agent had been dead or hung for over 1 s | 4,286 | yes |
| ... for less | 284 | mostly: those looked at had a proof a few tenths of a second old, or a wide path |
| the daemon had come back, with new regions | 493 | no |
| anything else | 12 | no: a stalled daemon or a wide path, just after an entry to SYNCED |

With no agent there are no exchanges. On a 220 ns round trip the proved frequency is good to 0.46 ppm at best, so the bound passes 1 µs after 1.63 s. The usual time seen was 1.57 to 1.63 s.
Only a narrower envelope would add to it. Such a loss still counts as a dropout, since an axis stops all the same.

The third row was ours. An agent looked for new regions ten times a second, so an outage that ended just inside those 1.6 s cost SYNCED anyway. It now looks every 10 ms while the daemon
is silent. Live, 8 guests were SYNCED 113 ms after such a daemon's launch before, and 55 ms after (worst of five outages, one run each).

With all the changes on this page, the same 400 hosts had 4,787 dropouts: 4,492, 289, 6 and 0 in the rows above, and still 4 at most for one guest. The first row grew because the clock then ran at a forecast frequency, which lies further from the middle
of the proved one. That halves its error while it coasts (p99 18 ns, not 41), and shortens the median 1.60 s to 1.54. Dropouts come first, so the published rate is the filter's again.

Every recovery over 0.3 s had 0.7 µs or more of hidden delay. Up to about 1.3 µs, 300 ms of that is the [run-out](recovery.md), which the promise of no overshoot forces and the bound does not.

## A dropout 0.1 s after a resume

With 550 to 625 ns of one-way delay, 22 of 3,600 resumes became SYNCED and dropped out. The run-out aims near an edge of the interval. While no quick sample comes, that edge recedes
and the far one does too, so the bound grew twice as fast as admission had reckoned.

| a SYNCED clock in the run-out | dropouts in those 3,600 | overshoots in 14,400 resumes of `experiments/resumes/one-way-samples.toml` |
|---|---|---|
| follows the edge | 22 | 0 |
| is held where 52 ms without a daemon would not cost SYNCED | 0 | 5, of up to 320 ns |
| ... but creeps on at half the unproved frequency | 6 | 0 |
| ... at a quarter | 1 | 0 |
| ... at a quarter, and never to where 20 ms would cost it (kept) | 0 | 0 |

A clock that is held runs at the estimated frequency, and a young estimate that is settling on a lopsided path is wrong in just the direction that overshoots. On fresh seeds the last row
gave 0 and 0 again. With a quarter of all messages lost (`late-samples.toml`), 2,400 resumes had 6 dropouts before and 1 after, and 2,400 fresh ones had none.

Letting the run-out be SYNCED on intervals up to 950 ns, and not 850, took 14 ms off the slowest recovery on a recorded live run. It also brought such dropouts back: 12 in 14,400 resumes with 600 to 725 ns of delay.
They had entered SYNCED in haste, mostly when the goal of 100 ms was already lost. With no haste after 90 ms for a bound over 550 ns, 3 are left, and those resumes take 0.11 to 0.29 s on average, not 0.09 to 0.17.

`one-way-samples.toml` also showed an older overshoot: 260 times, up to 475 ns. Rounds that agreed with each other had excused the clock from the run-out, and rounds that are all late in one direction agree.
The random faults had hardly ever met this. Smooth rounds now only waive the allowance for a receding edge, which left the error and the slowest recovery on Ferrowind as they were.

## The slowest path

The manual said that recovery fails above 1.3 µs of hidden delay. That was the judge's allowance for a live machine, and not a limit that had been measured. With the excuse taken away, guests did recover up to 1.5 µs,
but entered SYNCED on one lucky round with 17 ms in hand, and soon lost it. Dropouts of 320 guests, and the slowest recovery, with a resume:

| hidden delay, ns | 1,400 | 1,500 | 1,600 | 1,650 | 1,400 + jitter of 100 | 1,500 + jitter of 100 |
|---|---|---|---|---|---|---|
| before | 0; 0.43 s | 3; 1.00 s | 85; 3.18 s | not run | 3; 0.88 s | 71; 1.56 s |
| a bound over 800 ns must have 52 ms in hand (kept) | 0; 0.71 s | 0; 1.06 s | 0; 1.84 s | 2; 2.94 s | 0; 0.81 s | 0; 1.22 s |

So a quarter of a second is paid at 1,400 ns, where nothing was wrong. A delay of 1,600 ns is a round trip of 1.81 µs, and the arithmetic allows 1.84 µs for a proof 2 s old. Past that there is a band, about 100 ns wide,
in which SYNCED can be proved at times and not kept.

The reserve used to give up the interval's middle at a width of 1,940 ns, and now does at 2,000. With 1,650 ns of delay that made 13 dropouts 2. It raises the worst error on a ramp to 4 µs from 668 to 698 ns.
That error is the price of staying SYNCED: with 300 ns each way, the middle of a 2,000 ns interval is 700 ns from the truth. Leaving the clock on its estimate gives 8 ns, and loses SYNCED at half the delay.
