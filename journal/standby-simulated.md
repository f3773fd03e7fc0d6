# The standby in the simulator

## The problem

The judge took every kill or hang of the daemon for an outage. An outage excuses a dropout, and stops the count of the 3 s. With that rule a standby that did nothing would have passed every scenario.

## When the standby is owed

| rule | what is wrong with it |
|---|---|
| Ask the standby whether it served | The judge would excuse whatever the product says that it cannot do |
| An outage is when both are dead or hung | It accuses a right product. A standby that starts while the daemon is dead knows no guest, a new region waits for a daemon, and only a daemon clears an alarm |
| **The standby is owed to a guest once both have run together for 0.3 s, since what it knows last went out of date** | Chosen |

The rule is one function of the faults that landed, `standby_cover()`, and it is worked out for each guest. The daemon's failures less that cover are the outages. Every older rule of the judge then became stricter with no edit: the cause of a dropout, the free stretches, and the 3 s.
The 0.3 s are six times the 50 ms at which a standby looks for a daemon. They leave 0.1 s to spare when each of the two crashes once a second, in turn.

A dropout still breaks no promise, so one in a single failure is *avoidable*, for the reason `single_failure`. We did not add a twelfth promise, which every scenario with no standby would have shown as "not tested".
The guest must have waited for 100 ms. The first rule asked for 20 ms, and accused a standby that took over from a daemon whose slow exchanges had left a margin of 29 ms.

## Virtual time

Virtual time uses the same function to decide when a guest is served, and models the standby as the daemon itself, after a short stop. So it tests the agents and the judge beside a standby, and proves nothing about the standby's own code. Live runs do that.

The first model stopped for a tick and 2 ms from the instant of the failure. That skipped two looks at the system clock, which is 23 ms where a stamp allows 20, and about 70 stamps a guest left SYNCED. The standby in fact counts from the tick that was missed.
The mistake shows how little room there is: **a standby that wakes 10 ms late costs stamps their TAI,** though no reading notices.

## Stamps

The report counted translations that were SYNCED, but those before a guest's first SYNCED hid any later loss. `lapsed` now counts those that were not SYNCED after one had been.
Virtual tests demand none. A live test cannot, since a machine that stalls all its cores for 20 ms costs some with no fault at all. It allows 2%, where a standby that did nothing would lose over a third.
On cores of its own the test lost none in three runs. On cores that it shared with builds it passed up to a load of 230, and lost 3% in a run at a load of 360.

## `tai`

| way | |
|---|---|
| Use this machine's `CLOCK_TAI` as the truth | Its time daemon may steer or step it, so the test would depend on the machine |
| Have the reference read through the fault module | A virtual call in each timestamp of the product, for a test's sake |
| **Preload a module that makes the two processes' `CLOCK_TAI` the raw clock** | Chosen. The shipped binary takes its path for a steered reference that can be set, and guests get its margin, 0.36 to 0.38 s at 1 ppm |

The judge's own proof widens by twice the limit, and the ride-through of 400 ms is not asked, since that margin is less.

`standby/on-tai.toml` declares 0.1 ppm. At 1 ppm, on 4 cores of a machine with a load of 90, spells of slow exchanges took bounds to 896 ns with no standby and no fault, and one run in eight with a standby had dropouts. Such a test would judge the machine.
At 0.1 ppm the programs take the same paths, and an absence of 2.5 s still outlasts the margin. The runs at 1 ppm are in `experiments/standby`.

## Gaps and quotas

They strike both processes. A gap stands for a scheduler that does not run the host's slice, and both are in it. A `hang` that repeats gives a stop of one alone.

## Long absences and crowds

Each scenario in `experiments/standby` keeps each process away for 30 s, stops each for 3 s, and then crashes each once a second, in turn. `ticks.py` adds a cycle on TAI to every guest, with a limit of 1 µs.
These are single runs, with a limit of 1 ppm, in a VM whose other cores had a load of about 80. The runs of 240 guests are the files for 512, cut down.

| guests | cores | reference | dropouts | guests with a stamp that lapsed | guests with an untrusted tick |
|---|---|---|---|---|---|
| 24, half of them shared | 4 | `raw` | 0 | 0 | 0 |
| 24 | 4 | `tai` | 0 | 1, whose own bound had grown to 948 ns | 1 |
| 240, half of them shared | 8 | `raw` | 0 | 240, for about 22 ms | not run |
| 240 | 8 | `tai` | 4 | 239, most of them for 20 ms at the first kill | not run |
| 240, again | 8 | `tai` | 0 | 14, nine of them at two of the kills | not run |

In each of the four dropouts, one guest had no exchange for about 0.4 s, while the agents took 4.8 of the 8 cores. Two came while the daemon served, and two while the standby did.
With 240 guests, one or two of the daemon's eleven kills in each run cost some stamps their SYNCED. [One cause was a responder that lost its core among the pages](standby.md#stale-writes). That file also has the runs of 512.
To see whether the standby serves worse, we let the two take turns of 3 s for a minute, twice, with 24 guests on `tai`. The 99th percentile of the bound was 427 and 295 ns under the standby, and 362 and 321 ns under the daemon.

## On two cores

The test that stamps keep their TAI failed when the default tests ran on two cores: 2.5% of one guest's stamps lapsed, where it allows 2%. Its 24 guests, whose scenario is meant for four cores, then want more CPU time than there is.

| on-tai.toml | cores | runs | stamps of the worst guest that were not SYNCED |
|---|---|---|---|
| 24 guests | 4 | 9 | 0.00% in each |
| 12 guests | 2 | 6 | 0.00% in each |
| 24 guests, with no fault | 2 | 6 | 0.00 to 0.19% |
| 24 guests | 2 | 6 | 0.35 to 6.5% |

We had guessed that the load alone explained it, but it takes the faults too. In the failed run all guests lapsed alike, so the host's translation had grown stale. We infer that the one process that was left waited for a core, and did not trace it.
No guest dropped out. Neither process has its packaged weight in this scenario.

So the standby does not keep TAI on a host that is so overloaded. That is open, and has no expected failure, since it shows only by chance. The test keeps its limit, and now gives a machine of under four cores six guests for each, as it has on four.
