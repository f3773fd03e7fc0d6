# In virtual time, SYNCED ended before its promised time

**Found by** the runs in virtual time for [a young frequency's overshoot](young-frequency-outruns-the-first-step.md). We first took it for a bug of the clock. It was the simulator's, and the library keeps its promise.

**How it showed.** Eight guests have their own oscillators. Their agents are kept from running for 60% of the time, the daemon for 30%, and three exchanges in ten stall on each side.
On 2 of the 6,400 such hosts from seed 600000, the judge saw a guest leave SYNCED before the promised time. Release 0.7.0's simulator reports the same for seed 601755.

| seed | guest | at | the old model had left | it lapsed for | before the promised time by |
|---|---|---|---|---|---|
| 601298 | 3 | 7.04 s | 60 µs | 202 µs | 0.17 s |
| 601755 | 6 | 3.19 s | 186 µs | 76 µs | 1.08 s |

The report gave the second dropout as 10 ms, because the next reading came only then.

**Cause.** A new model takes over 262 µs after it is published. On both hosts the agent published one when the old model had less than that left, so the guest dropped out in between.
`cotime_synced_until` allows for this: it counts the new model only if the old one lasts until then, and did so in 0.7.0 too. Virtual time does not call the library. Its `PageModel` had a rule of its own, which promised the new model's margin at once.

**What was tried.** We first suspected the page's rule for a model that is published late, since one of the two had been stalled for 11 ms. A trace of each publication showed that both new models were SYNCED from their start.
A test then put the unchanged library through the same moment. It promised only the old model's end.

**Fix.** `PageModel` goes by the library's rule, `prospect_at`. The short dropout remains, since the margin really ran out. No other figure changes:

| hosts | breaches of this promise, before | after | dropouts, before and after | mean time outside SYNCED of a host's worst guest, before and after |
|---|---|---|---|---|
| those 6,400 | 2 | 0 | 8,061 | 5.470 s |
| 25,600 more, from seed 1000000 | 2 | 0 | 32,277 | 5.475 s |
| 200 with random faults and paths, from seed 2000000 | 0 | 0 | 1,710 | 30.380 s |

Four of the 25,600 hosts have an overshoot, with this fix and without, and in 0.7.0. They are two other bugs: three [have just entered SYNCED](synced-clock-runs-at-a-wide-middle.md), and one [forgets its side](held-up-round-forgets-its-side.md).

**Tests.** `Page.PromisesANewModelsMarginOnlyIfTheOldOneLastsUntilItTakesOver` publishes a model on either side of that limit. It holds the library to its promise at every microsecond, and `PageModel` to the library's answer.
`test_synced_lasts_as_promised_on_a_crushed_host_with_own_oscillators`, in tests/sim/virtual/test_fleet.py, has lost its mark and runs both hosts.
