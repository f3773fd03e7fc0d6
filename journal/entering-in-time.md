# Entering SYNCED in time

## The problem

Three bugs had one cause: [a lucky path](bugs/lucky-path-enters-late.md), [a daemon that is often away](bugs/slow-path-and-absent-daemon-enter-late.md) and [one that seldom answers](bugs/stalled-crowd-enters-late.md) each started some wait again, without end.
Every cure had been turned down because it cost dropouts. But the 3 s are promised, and that SYNCED will then last is only our wish. So we ranked them that way, and looked for the cure that costs least.

## The rule

Only samples speak against a path.

- The trial is the time for which the margin has been good enough, in all. A silence, an outage or a marker takes nothing from it.
- Poor samples start it again only once the 3 s are past, or the guest has been flapping.
- A guest that loses SYNCED in a brief silence has passed its trial. Only one that loses it while samples come is held down.
- After 2 s, a guest that is fit waits for nothing else.

That replaced an unbroken trial, a second one in pieces, and the window in which the second counted.

## What was tried

In virtual time, on the same seeds. Each cell has the recoveries over 3 s, and the dropouts. *Luckier* is path 325239250, on which the checker owes no recovery. *Mixed* draws both paths and faults.

| | lucky, 100 hosts | luckier, 100 | away, 200 | seldom, 200 | mixed, 60 |
|---|---|---|---|---|---|
| before | 77; 401 | 539 | 184; 246 | 315; 82 | 29; 1,272 |
| poor samples take back their own length | 0; 401 | 1,124 | 6; 585 | 85; 111 | 2; 1,446 |
| ... three times that | 4; 401 | 987 | 6; 584 | 85; 111 | 2; 1,417 |
| ... nothing | 0; 401 | 1,144 | 6; 588 | 85; 111 | 2; 1,482 |
| ... nothing for 3 s, and then all | 0; 401 | 889 | 6; 588 | 85; 111 | 2; 1,465 |
| **... and markers and outages take nothing** | **0; 401** | **935** | **6; 588** | **85; 111** | **1; 1,485** |
| the second row, with a trial of 0.5 s | 0; 401 | 1,144 | 1; 1,131 | 85; 117 | 0; 1,625 |
| enter whenever the bound allows | 0; 4,641 | 4,417 | 2; 6,348 | 82; 349 | 0; 7,336 |

The last row shows what no rule of entry can mend. It also overshot, by up to 5.8 µs, so the trial does more than save dropouts.
The second row failed a test against flapping, with 11 dropouts where 5 are allowed: a path that is good for 1.4 s in every 2.2 earned its way in again and again.
The one late recovery of *mixed* has two markers and two outages in 8 s, on a path whose bound is over 800 ns.

The first version [took a pause for a busy host](bugs/pause-is-taken-for-a-busy-host.md), which none of these loads showed.

## What it costs

| fresh seeds | recoveries over 3 s | dropouts | within 2 s of entering, with no fault | the worst guest's mean time outside |
|---|---|---|---|---|
| 8,000 drawn paths, before | 0 of 193,929 | 23,607 | 0 | 5.04 s |
| ... after | 0 of 193,255 | 24,498 | 11 | 4.75 s |

So there are 4% more dropouts, and 6% less time outside SYNCED. The checker found no overshoot in either. The six hard scenarios still have no dropout, and [the harsh loads](entering.md) have 144 where they had 140.
