# The independent check

**The problem.** The simulator's judge was written beside the product, and shares its picture of what can go wrong. So the promises were checked
again from the documents alone, with a recorder and a checker that share no code with either (`tests/audit`).

**Keep every reading, or judge in the reader?** A reader that judges needs no files, but cannot be shown a doctored record, and a breach cannot be studied
afterwards. Stored as differences, a reading takes under 5 bytes, or 3 GB for 24 guests at 50,000 a second over 10 minutes. We kept them all. The
step, the false disruption and each of our own false alarms below were explained by printing the readings around them.

**Bursts.** A wake-up costs far more than a read, so each thread reads in bursts of 4 to 1,200. That covers little of the time, but puts readings 100 ns apart,
which is what showed the step.

## What it found

The run on separate machines, and what only it found, is in [fleet.md](fleet.md).

In about 1.6 billion readings on one machine, none ran backwards or lay outside its bound, and no acknowledged calibration was lost. The rest:

| finding | figure | after the fix |
|---|---|---|
| On the ring alone, one flooding guest broke the 3 s recovery of the others. The product's own scenario flooded for only 1.5 s | 28 of 77 recoveries; 4.3 s at 128 Hz, 9.8 s at 32 Hz | 0.22 s |
| A quick slew started before it was published, so readers got its first part as a step. The judge reads too sparsely to see it | 66 µs with no stall; 68 ms with one | 2.2 µs, at 2 million reads a second |
| A guest that had scribbled on its region and rebooted dropped out at the next daemon restart, 28 s later. Found by random faults | 1 dropout in a 351 ms outage | none |
| In `windows` mode, rogues on the ring cost guests that had a lane | 4 dropouts, recovery 1.8 s, overshoot 287 ns | none, 0.15 s |
| An agent that died 20 ms into a long slew left it aimed along a barely known frequency | overshoot 390 ns live, 760 ns in virtual time | 16 ns in virtual time |
| Two jumps in one unbounded spell may raise `disruptions` once | seen once | not changed |
| The judge took a held clock for an overshoot, hid dropouts within 1 s of a recovery, and excused hidden delay from 1,000 ns | | fixed; the limit is 1,300 ns |

## Our own wrong guesses

- **That any advance at over twice the reference's pace is a step.** A 2.5-fold slew with uneven brackets gave 148 alarms, nearly all false. A leap is now
  measured against the pace just before and after it.
- **That any crossing of zero is an overshoot.** With a dead agent and a counter that jumped back, the clock holds and the truth passes it. The judge made the
  same mistake. Later the unchanged `disruptions` made a second jump look like a 7 ms overshoot. The checker now starts afresh when a clock comes out of an
  unbounded spell over 10 µs on the other side; it still finds the 390 ns case in the kept records.

## The whole check

Two runs of `tests/audit/audit.py`, each 5 minutes and 478 million readings, on 12 cores that were also compiling (load 50 to 90 on the 32). The first found the
dead agent's overshoot, and the second only the false alarm above. On those starved cores the worst guest had up to 3 dropouts in a run, and took up to
2.7 s to recover. On quiet cores `ferrowind.toml` and `hidden-asymmetry.toml` had none.

## The repeat, after the last fixes

On `e88f174`, on otherwise idle 8-core cloud VMs (AMD EPYC; speeds may differ between them). Each was run once, on fresh seeds.

The whole check took 9 minutes, and its 11 scenarios had no breach and no dropout, `unvouched-regions.toml` among them. That was 513 million readings, 1,333 recoveries,
224 short outages, 2,320 acknowledged saves and 61 checks for a herd. The slowest recovery took 0.36 s, and the largest leap was 2.9 µs. The twenty machines
were [run again too](fleet.md#the-repeat), and found a defect of the simulator.

`ferrowind.toml` under the simulator's own judge held every promise in all ten runs. The figures are the worst guest's:

| transport | seed | dropouts | p99, ns | worst, ns | recovery, ms | wait in the saturated ring, ns |
|---|---|---|---|---|---|---|
| default | 749211688 | 0 | 135 | 231 | 74.6 | 4,095 |
| default | 623620724 | 0 | 109 | 208 | 87.8 | 4,095 |
| default | 173027948 | 0 | 143 | 239 | 93.9 | 4,095 |
| default | 592280576 | 0 | 115 | 221 | 100.4 | 4,095 |
| default | 855820089 | 0 | 125 | 233 | 96.0 | 4,095 |
| ring | 35574110 | 0 | 123 | 222 | 100.2 | 4,223 |
| ring | 535536509 | 0 | 123 | 218 | 91.1 | 4,095 |
| ring | 162652088 | 0 | 135 | 228 | 99.4 | 4,223 |
| ring | 430756864 | 0 | 123 | 209 | 91.0 | 4,223 |
| ring | 97637337 | 0 | 123 | 277 | 96.9 | 4,223 |

## Tests that their authors changed

- **The store's bit flips are fewer:** in zero bytes past the header it flips one bit in nine, and some of those bytes have a meaning. We ran the full sweep
  again, and it passed, in 55 s.
- **The asymmetry ramps were loosened** to 700 ns while the clock gives up accuracy to stay SYNCED. That follows a design decision, and the ramp's start has since
  got its own limit.
- **The hidden-asymmetry test** leaves out the bound before second 20, but now checks status and true error too. It is stricter where the scenario makes its claim.
- **The VM test takes no reading while the emulator stops.** That is weaker, and the manual says so.

At the repeat, the later changes:

| change | verdict |
|---|---|
| Our inspector starts afresh when a clock leaves an unbounded spell over 10 µs on the other side | **Weaker.** It does not ask whether the counter jumped, so it misses a real overshoot of over 10 µs if a thread's first bounded reading is already past zero. On made-up records it missed 50 µs, but found 5 µs, and found 50 µs after one bounded reading on the near side. It hid nothing in the fleet's repeat: without that line, the 13.7 billion readings still had no overshoot. So the line was taken out again, and two jumps in one unbounded spell can raise a false alarm |
| The judge fails a guest whose readers never open the clock | Stricter |
| The judge excuses a crossing between two readings that a freeze or jump came between | Slightly weaker, and right. It needs the fault to have ended just there, and reports what it excused. It does not compare the jump with the crossing, and for the next 100 ms the correction back is not watched |
| The live tests excused every dropout in a guest's first second | **Weaker,** in the very span where a defect had shown only live. It was replaced by the next |
| They excuse one there only if the kernel counted 30 ms stolen from one of the run's cores at about that time | As strict as at first where nothing is stolen. "About" is 0.4 s plus the simulator's starting and ending time, and any of the run's cores counts, so a much disturbed machine excuses more. Virtual time now allows no dropout in 18 scenarios, not 3. Judged by reading it |
| Our recorder holds a stamp no longer than the reader has lived | As strict. A short life gets more conversions, of younger stamps, and after 12 s nothing differs |
| `.ci/run` lints beside the sanitizers; edits of tests for lint | As strict: all three stages must still pass, and no assertion changed |

## Version 0.2.0

The work on speed changed how the page is published and read, the wait, the windows, which cores the programs use, how often guests may come, and the estimator.
The check reached none of these: an unpinned daemon, rationed rounds, the wait as a function of the library, or two releases side by side. It now has
`placement`, `rationed.toml`, `stalled-slews.toml`, `keeps_to_cores` and `--older`.

### The result

On `ee040c3`, on five idle 8-core cloud VMs (AMD EPYC; speeds may differ between them). Each was run once.

- **34 short runs** of 12 to 150 s: both modes, the ring alone and the default, and the three placements. Nine had 0.1.0 mixed in, and one of those had 3 power cuts.
- **A fleet of 5 hosts** for 600 s under Prometheus. Two had the simulator's faults. One mixed the releases through 36 launches of the daemon and 3 power cuts. One
  had an unpinned daemon in `windows` mode, 2 power cuts and a freeze of 30 s. One was `culprits.toml`.

| promise | checks, short runs | checks, fleet | broken |
|---|---|---|---|
| Never backwards | 1,802,463,301 | 3,457,792,403 | 0 |
| SYNCED means 1 µs | 1,724,856,791 | 3,358,288,124 | 0 |
| HOLDOVER is honest | 76,167,178 | 85,183,534 | 0 |
| No step | 1,771,806,043 | 3,389,119,526 | 0 |
| No overshoot | 24,426,957 | 8,242,387 | 0 |
| SYNCED again within 3 s | 10,050 | 6,486 | 0 |
| SYNCED through 400 ms without the daemon or agent | 1,811 | 2,257 | 0, after [two false alarms](#two-false-alarms) |
| Calibration is durable | 25,576 | 114,633 | 0 |
| No herd; rounds spread | 480; 131 | | 0 |
| Waits | 296,609 | 571,210 | 0 |
| Threads keep to their cores | 243,571 | 434,194 | 0 |

No guest had a dropout, and the slowest recovery took 0.44 s. The worst true error was 249 ns by hand, and 963 ns under the simulator's hidden delay. The one run of
`ferrowind.toml` had a p99 of 100 ns and a worst of 284 ns, with recovery in 145 ms, by this check's brackets and timing. Of 209 alerts none lacked a cause,
and none of the 100 required was missing.

A record that 0.1.0 had saved opened with the same values, from both copies and from each alone, and 0.1.0 opened one that 0.2.0 had saved.

On earlier commits, 39 short runs and the same fleet had no breach and no dropout either. In four of them a guest claimed all the time to have waited for 28 ms, which asks the
daemon for extra windows and another core. The others recovered within 0.21 s.

### What it found

| finding | after the fix |
|---|---|
| A program built with the new header started on the 0.1.0 library, and died at its first wait. Nothing had a new version | It is refused at load, and the package needs 0.2.0 |
| The header no longer compiled as C89 | It does |
| At `sync_hz = 1`, as in 0.1.0, SYNCED took up to 3.7 s after a boot. In virtual time 67 of 1,600 recoveries were late, and 344 in `windows` mode | A rate under 4 counts as 4. At most 1.0 s live, and 1.5 s in virtual time |

### Two false alarms

`ride_through` failed twice. Each time the daemon was away for about 70 ms, and the guest had a marked pause of its own 248 or 325 ms after that began. It left SYNCED at its
resume, as it must. The rule watched for 400 ms, but looked for other faults only until 150 ms after the outage. The watch now ends where the guest's own pause or reboot begins. The kept
records were judged again, not run again, and a test shows that a loss before the pause still fails.

With 400 guests by hand on 8 cores, `recovery_3s` failed at boot for 78 guests in two of three runs. The check times a boot from the daemon's launch, and took up to 4.3 s to start those guests' readers.
Every first reading was SYNCED. That is not changed, so a run by hand does not suit so many guests.

### Wrong guesses

- **That the run-out was cut to 130 ms only to outlast the judge,** which watches for 100 ms. With the watch at 300 ms, both files in `experiments/resumes` still held on 100 hosts each. 0.1.0 had 646 breaches.
- **That `stalled-slews.toml` would show the step that 0.1.0 could make.** It passed there too: random stalls seldom hit a few instructions. Only `tests/clock/page` shows that fix.

### Tests, rules and targets that changed

| change | verdict |
|---|---|
| The exports test exempts `cotime_wait_here` | As strict. The header defines it, and the rest must still match exactly |
| The shortcut's property lost its assertion on status | As strict. That logic moved to the reader, where tests caught all three defects that we planted: a limit of 1,001, one of 999, and an ignored ceiling |
| The stall test is skipped under ThreadSanitizer | It is new, so nothing was lost. It fails with a plain store, and with restartable sequences turned off |
| The tests of `within_reach` | The same assertions, and more |
| In virtual time the judge excuses hidden delay on the main path only above 1.5 µs | Stricter. It only adds a way to be clean |
| The judge takes a slow guest's period as at most 250 ms | Stricter. The excused span is shorter |
| The injector fences at each of the agent's fault points | Stricter, since none of a delay is lost. A real agent has no such fence, so the simulator's precision is not quite the product's. Runs by hand, without it, had a p99 of 69 to 113 ns |
| An unmarked pause keeps its length when it starts late | As strict. The assertion is the same, and the manual never promised to see a pause of 121 µs |
| A pause's frequency step is made while the guest is stopped | As strict, and exact |
| The `model` row's target for 30 s of silence | **Weaker.** It was chrony's measured 213 ns, which our 252 missed. It is now the median of our own copy of chrony's method, which uses one exchange in a round where we use eight. The runs are the same and far more, which is fairer, but the miss was not cured |
| The `bound` row's floor | **Easier.** The round trip is taken after a sleep and on the daemon's core, and was 672 to 693 ns where it had been 461 to 534. The bound would meet the target against either. The simulator's bound lost its target |
| The promise to ride out 400 ms | **Narrower in the manual,** which now needs round trips under about 0.9 µs. This check still demands it up to 1.3 µs of hidden delay |
| The new tests of windows, cores and the ration | They replace nothing |

### After the change at boot

On `44702fa`, run once each, the whole check (16 scenarios, 735 million readings) had no breach and no dropout, and 100 virtual hosts with random faults (seed 66371184) held every promise.
A sweep of faults during a boot in the `tests/servo/sync` rig found a regression at 4 Hz: after a wide path narrowed, 1 of 40,000 boots took just over 3 s, where `ee040c3` took at most 1.25 s.
The run-out starts again whenever the clock is 100 ns outside the interval, so the new wait has no limit. In a trial that ended it after 1 s of evidence, the same boots took at most 1.26 s.

On `72d97b4`, which has that limit, run once each, the whole check (16 scenarios, 743 million readings) had no breach and no dropout, and its slowest recovery took 0.59 s.
100 virtual hosts with random faults (seed 1707158340) held every promise; the worst guest had 5 dropouts, each while its own agent was dead or hung.
The same boots at 4 Hz now take at most 1.26 s.

## Version 0.3.0

**The problem.** This release added shared oscillators, order without readers' marks, sandboxed readers, translations with a rate, and
`cotime_synced_until`. The check had one plain reader, and dealt only signals. It was extended by a model that wrote none of the product: confined and
starved readers, watches, and files that are deleted or filled, during pauses too.

**Fixed scenarios, or random faults on many machines?** We ran both. Random faults found all but the last of the defects below. Most needed
two or three faults close together, and some showed once in dozens of four-minute runs. So we ran ten machines again after each fix.

### The result

On `524324b`, [one fix before the release](#after-the-last-fix), on ten 4-core cloud VMs (AMD EPYC; speeds differ between them, and over time). Each was a host with 24 guest
processes, of both kinds of oscillator and on default settings, for 240 s. One declared a steering limit. Seven were run by hand on real disks, and three under the simulator.

| faults | landed |
|---|---|
| real power cuts: one in a freeze of the whole machine, one on a disk held to 40 operations a second | 6 |
| kills of the daemon, of agents, of guests | 62, 56, 52 |
| hangs of the daemon, of agents | 47, 55 |
| pauses and marks; freezes of a whole machine | 256; 2 |
| deleted regions, rings, pages and their folders | 88 |
| full disks; full shared memory; wiped or damaged stores | 27; 32; 45 |
| steps of the system clock by 1 or 2 hours; machines with a steady correction of 33 or 54 ppm | 3; 2 |
| the simulator's delays, stalls, lost messages, neighbours and rogues, as planned | 166 |

| promise | checks | broken |
|---|---|---|
| Never backwards | 2,711,201,515 | 0, and 3 episodes of the stated limit, a page deleted while no agent ran |
| SYNCED means 1 µs | 2,565,855,723 | 0 |
| HOLDOVER is honest | 143,432,466 | 0 |
| No step; no overshoot | 2.6 billion; 31 million | 0 |
| SYNCED lasts as long as it said | 2,532,914,764 | 0 |
| SYNCED again within 3 s | 4,003 | 0 |
| Ride-through: 400 ms; on a shared oscillator; no longer than `max_unchecked_s` | 952; 507; 37 | 0 |
| Calibration is durable, of 24,943 acknowledgements | 51,513 | 0 |
| Stamps; translations; waits; watches | 12.3, 15.6, 0.44 and 2.3 million | 0 |

The worst guest had 14 dropouts, each at a fault, and the slowest recovery took 1.65 s. The worst true error while SYNCED was 373 ns by hand, and 881 ns under the
simulator's faults. Of 859 alerts none lacked a cause, and none of the 196 required was missing.

Two more runs on that commit:

- **The whole check,** and `ferrowind-shared.toml`: 18 scenarios, 854 million readings, no breach. Two of them ran on a further machine with 8 cores.
- **Random faults on all eleven machines,** with no power cuts: 3.0 billion readings, and 21 episodes of the same limit. The check raised two `no_crash` alarms, which we take
  for false: agents that had found memory full were paused as they exited, so their refusal was seen 3 s late. At least five guests with own oscillators
  dropped out for up to 71 ms, 0.2 s after an outage of their agents of 1.56 s.

**The 3 s do not hold on a machine with no idle time.** `rationed.toml` asks for 49,000 rounds a second beside 450 reader threads. On 8 cores it held in all four runs. On 4 cores it
held three times, and an hour later failed every time, on the older build too, with recoveries of up to 8.5 s in honest HOLDOVER.

Guests here are processes. No KVM guest was checked.

### What it found

Rounds on earlier commits had 36 billion readings. None lay outside its bound, and no acknowledged calibration was lost. But:

| finding | figure | fix |
|---|---|---|
| A handle that was opened in the instant before the agent's first entry had no region. Until it got one it followed the bare counter, where the others stood at a marker | 1.5 s backwards; 3 s unbounded | `dfb4f00` |
| A sandboxed reader that missed one 2 ms loan of a new region waited 500 ms for the next, with no disruption | SYNCED ended 27 s before it had said | `dfb4f00` |
| A reader with no spare descriptor could not follow a new region, or a new page. It ran ahead, so that healthy readers read earlier | 42 ms backwards | `dfb4f00`, `0e5476c` |
| Only root could open the clock of a guest that is a process. The check had hidden that with a `chmod` of its own | | `61204f8` |
| `cotime_open` gave a handle with no region while that file was deleted | 5.5 ms backwards | `bc59fdc` |
| With the region replaced during a pause, readers that had the new one followed the host's time, and one that waited for its loan did not | 3.7 s backwards | `0e5476c` |
| After a long silence, the clock went to the coasting estimate on one slow round | overshoot of 6.4 µs | `62dfdb1` |
| At a boot, two stalled rounds gave the clock a frequency of 1% | overshoot of 364 µs | `5ea1e63` |
| An agent that restarted on one round of evidence took the middle of the proved frequencies | overshoot of 680 µs | `524324b` |

The last was first thought to be cured by the fix before it, on the strength of a new unit test. It was not: `scenarios/cases/young-restart.toml` showed it in virtual time.

The simulator's judge saw the three overshoots too. It has no sandboxed or starved reader, so it could not see the rest.

Two findings were left as they are. A marker 25 ms after a region was replaced put two readers 2 ms out of order, once; that is a stated limit. And once, after a restart, a daemon on four
busy cores served no guest for 0.6 s, which cost one guest a dropout. That was not reproduced.

### Our false alarms

Each made the check more lenient, so each is listed. Six of these rules were [narrowed again](#narrower-excuses), and one alarm was probably not false.

| alarm | why it was false | the rule now |
|---|---|---|
| SYNCED lost 0.33 s into a short outage | The region was deleted at that moment | The watch ends at the guest's next fault of any kind |
| An overshoot of 80 µs after a marker | The clock stood ahead, and the truth passed it | A correction is not counted from a clock that stands ahead. One from behind still is |
| A clock 29 ms ahead at a marker | It was unbounded already, and the manual allows 100 ms there | So does the check |
| Agents that refused to start, and late recoveries | Two spells of full memory overlapped, and were judged apart | They are joined |
| An agent that refused to start | Its region was deleted as it started. Its unit starts it again | Allowed, with recovery still timed |
| More such refusals | The guest had rebooted during a pause, so it needed memory only at the resume | The reboot is timed from there |
| An old `started_from` after a reboot | The kill landed 100 ms late, so the old agent answered | The usual 150 ms are allowed |

We also began by excusing the starved reader's own dropouts. That excuse went with the fix.

### Tests that their authors changed

| change | verdict |
|---|---|
| `hidden-asymmetry.toml` expected HOLDOVER by second 24, where its users wrote 23 | **Weaker.** The file says 23 again, and that check is an expected failure: guests honestly leave at 22.6 to 23.6. The check that must pass allows 24.3, which follows from the envelope, and forbids a return to SYNCED |
| `slow-path` left the live test for avoidable dropouts | **Weaker.** It must pass for two of the three reasons, and the whole check is an expected failure. Virtual time holds it to all three |
| A new live test of a learned ramp never passed, and was deleted | It is back as an expected failure |
| Virtual runs fell from 8 hosts to 2, and from 100 to 20; two tests lost an assertion | **Weaker.** All restored |
| The rig excused any unbounded clock from running at half speed, and a property skipped every change of epoch | **Weaker.** Both restored |
| The neighbours' least wait fell from 3,500 to 2,000 ns, in an unrelated commit | **Weaker.** It was an accident, and is restored |
| After a 4 µs step of hidden delay the error may be 700 ns for 2.5 s, where it was 150. Recovery may take 250 ms, where it was 100; and 1.5 s after a broken envelope or on a steered reference, where it was 0.3 and 1 | **Weaker,** and kept. They are the price of fewer dropouts |
| The judge excuses an early dropout if a real machine's round trip rose; 1% of the time between two markers in a hold; and crowding that is as at rest | Slightly weaker, and right. Each has a test on both sides of its edge |
| This check accepts stairs after a marker | As the design allows. `no_leap_ahead` now covers that span |
| The arithmetic's vectors follow two earlier rounds | As strict: the same values and allowances |
| Random faults change no shared oscillator's frequency; the benchmark aims at avoidable dropouts and shows all; the operator's VM boots without a judge | Right. What was taken out is judged elsewhere |
| The store's sweeps take one case in 4 to 17 | As strict, since the long test takes all |
| The old policy's tests of its reserve were deleted | As strict. A property now holds every round to `cotime_synced_until` |
| Tests of the metrics, Python's translations, lending, the agent's restart, hot-plugging and the planted long promise were replaced | As strict or stricter |

These verdicts are from reading the changes.

### Narrower excuses

**The problem.** A review by another model found that the check's excuses could hide real breaches. A model that wrote none of the product narrowed them.
`test_excuses.py` plants faults on both sides of each edge, and plants crashes, which no test had done. The old check fails 33 of its 59 cases.

| what could pass | the rule now |
|---|---|
| Any backward step or wrong field, at any pause soon after a region's deletion | It takes a marker, and an unbounded reading by a confined reader. No limit excuses `fields`, or a handle below its own unbounded reading. Each episode is listed with its size |
| A running agent that exits when its page is deleted in a pause | It must be starting, and have lost its region in its first second or found memory full |
| A leap of 90 ms at a second marker | 1% of the time since the last bound, and at most 100 ms for each marker |
| A dropout in an outage, after a deleted ring or page, or with memory full | Only a pause, a boot or the region's loss ends the watch |
| A refusal or a late recovery when memory filled just after a reboot | Memory must have been full before the page existed |
| A step or an overshoot on any new handle | Stairs need a disruption |
| An old `started_from` for 150 ms after every restart | Only for 150 ms after the kill |

**The result.** One run on the product of `524324b`, with fresh seeds: ten 4-core machines as above, 24 guests each, 240 s of random faults, and 5 real power cuts.
It had 2.76 billion readings and 27,973 acknowledged saves. The slowest recovery took 0.94 s, and the worst error while SYNCED was 439 ns. The alerts were not checked.

- **One breach, of `no_leap_ahead`.** A marker found a guest unbounded after the loss of its region, and put its clock 33 ms ahead, where 6 ms are allowed. Four threads saw it.
- **The stated limit of a page deleted while no agent ran** was met by two guests, in 14 episodes of a thread. They went back by at most 7.6 and 7.4 ms. One new handle also read UNSYNCED, for 2 ms.
- Nothing else was broken, and the limit of a new region was not met.

**The breach was not fixed: it is now a [stated limit](../../docs/internals/clock-page.md#order-across-a-jump).** The check still fails on it.
An unbounded agent takes a host's time that has changed since its last look for the present, though it may be up to 1 s old.
The next marker then puts the clock ahead by that age. `stale-host-time.toml` makes the age 0.5 s, and the clock led by 0.5 s; with 0.2 s it led by 0.2 s. Seven earlier schedules did not show it.
Those readings were unbounded and in order, and SYNCED was back in time. But the manual then said only that the clock stands at the marker's date plus the bound.
The lead of 29 ms among our false alarms was probably the same defect: the manual never allowed a flat 100 ms.

### After the last fix

`0702cd1` changed the policy after that run, so we repeated it once on `ed51edf`: the same ten scenarios and size of machine, with fresh seeds. The alerts were not checked.
It had 2.79 billion readings, 26,225 acknowledged saves and 1,163 faults, 5 of them real power cuts. **Nothing was broken, and no stated limit was met.** The leap above is rare, not cured.
The worst guest had 15 dropouts, each at a fault. The slowest recovery took 1.09 s, at a launch, and the worst error while SYNCED was 418 ns.

The check could not explain one dropout in each of three guests with own oscillators, of at most 0.14 s in honest HOLDOVER. Their agents were down then, in an outage
of 0.8 s: the logs show that the simulator restarted them about 0.25 s late, and the check allows 0.15 s.

## Version 0.4.0

**The problem.** The check of 0.3.0 passed, and chosen sequences then broke order, trust and recovery. It had idle hosts, only deleted files, and excused two
stated limits. A model that wrote none of the product took the excuses out, and added full hosts, five more kinds of reader, cycles with two threads,
mixed releases, and files that are replaced, cut short or remounted.

**Can the new checks fail?** Each fails on made-up records in `test_excuses.py`. Most also failed on real programs:

| run of 0.3.0 | what broke |
|---|---|
| `hand-harmed-files.toml` | 909 breaches: readers and agents died, a marker from a time namespace put clocks an hour ahead, and they then went back by as much. Also `stays_set`, `runs_on` and `no_system_call` |
| `stale-host-time.toml` | a lead of 460 ms, and a sealed reader 16 ms back |
| a full host of 2 cores | no guest was SYNCED in 25 s |

`tick_order`, `marker_seen`, `order_across_epochs`, `epoch_stays` and `stays_synced` failed on this release's earlier commits. `tick_early`, `tick_held`, `tick_result` and
`live_upgrade` have failed only on made-up records.

**How a guest becomes a scheduling group.** A cgroup needs root, and takes the guest out of the group by which a machine's programs are frozen. A session needs neither,
but no process can join another's. So a shell in each session launches its programs, and the check adopts them.

**Cycles in every guest were too much.** A waiting thread woke every millisecond, which cost 4 to 6% of a core for each guest on cloud VMs. On 4 cores the simulator then dealt
its faults 2 s late. So every third guest races. Those wake-ups also make a full host less quiet than bare loops do, so its figures are not those of docs/performance.md.

### The rounds

Each round was ten cloud VMs of 4 or 8 cores (AMD EPYC; speeds differ between them), with 24 guest processes of both kinds of oscillator, for 240 s on fresh seeds.
A *standard* round has five full hosts, an idle one, two that change between 0.3.0 and this release all the time, and two under the simulator. It has 6 real power cuts and 2 freezes.
The other rounds put random faults on nearly every host, to find more. Guests were processes; no KVM guest was checked.

| round | product | readings, billions | hosts with an alarm, false ones included |
|---|---|---|---|
| 1, 2 | before page and region were paired; no files lost by hand | 4.3; 4.4 | 9; 8, mostly for faults of 0.3.0 that were still there |
| 3 | the pairing's first commit; one host's disk filled with records | 2.6 | 4 of 9 |
| 4, 5, 6 | the first fixes; faults on every host | 4.7; 4.6; 4.6 | 6; 9; 5 |
| 7, standard | `c5272fd` | 3.8 | 4 |
| 8 | `f3d4ada` | 3.7 | 4 |
| 9, standard | `548315b` | 3.9 | 2 |
| 10 | `0992b13` | 3.7 | 3 |
| 11, standard | `e070552` | 3.9 | 5 |
| 12, standard | `1a8a76c` | 3.9 | 3 |
| 13, standard | `18378ad` | 3.9 | **0** |

Round 13 had 5,565 recoveries, 1,060 changes of release, 606,256 ticks and 15,545 acknowledged saves. The slowest recovery took 2.75 s, and the worst error while SYNCED
was 581 ns. No alert lacked a cause, and none of the 187 required was missing. One clean round does not show that the open findings below are gone: each came once in 10 to 130 hosts.

In all of them, no reading lay outside its bound, no acknowledged calibration was lost, and no change of release cost a dropout or an epoch. The full host
with no faults never left SYNCED.

### What it found

Nearly all of it needed a lost file and at least one more fault.

| finding | figure | state |
|---|---|---|
| A cycle's untrusted ticks ran ahead of a slow clock, so a deadline came twice | 144 ms out of order | fixed |
| A running daemon never noticed a file system mounted over its regions | no guest served for 57 s | fixed |
| An epoch's id came back, once the state folder had been wiped and the page was lost | a handle 70 s behind in that epoch | fixed |
| Handles on a region that was deleted with no daemon and no agent missed a marker, and stayed SYNCED | 11 threads, each time | fixed: `cotime mark` reaches that region, or exits 1 |
| Readers of a page that was cut short ran past the time at which the agent then stopped it | 0.7 to 8.6 ms back; after the first fix, 1.9 ms | fixed |
| The second fix wrote the stop over the entry in force | a reading of twice the true time, unbounded | fixed |
| A marker had two dates, in the old region and the new | 2.5 s back across an epoch | fixed |
| New handles read UNSYNCED after a page was lost with no agent; so did handles that could not follow | up to 10 s; for good | fixed |
| A marker put an unbounded clock ahead | 1.4 s, 60 ms, 34 ms and 61 ms | fixed for the first three. The last came before the third fix, and has not come since |
| A few slow rounds dragged a clock that was right | overshoots of 128 µs and 256 ns | fixed |
| Handles stood at a marker while a new agent waited for the daemon | 12.8 s | fixed, unless the region was lost too |
| SYNCED ended early with no new disruption, after a remount in a daemon's restart | 1.4 s early | seen once, and not in the six rounds since |
| A starting agent exited if its page's folder was deleted | | fixed |
| The simulator's stopped daemon was hung up when a guest died | | fixed |
| Handles on a page that was lost with its region, with no agent and no daemon, follow only when SYNCED lapses | a dropout 11 to 22 s after the fault | **open,** and stated in the manual |
| A guest that nobody vouches for had a frozen pause with no marker and no agent, and its counter went back | 84 µs back between threads | **open** at round 13 |
| After a process guest's reboot, the page began at the host's last time with no disruption counted | a step of 3.7 ms | fixed after round 13 |
| A starting agent exited when its page was cut short just then | | **open** at round 13 |
| A guest scribbled on its region, and a copy replaced that file. Its agent then refused the region for good | | **open** at round 13 |
| Once, a daemon's restart of 390 ms on a full host cost a guest a dropout | 0.2 s | before the daemon had several responders; not since |

A few `CotimeGuestRebooted` alerts were missing in rounds 3, 5 and 7, on hosts that also had breaches. They were [traced later](../monitoring.md#reboots-that-no-scrape-saw).


### Checks that were changed

The first was in the check of 0.3.0. The others were new, and wrong as first written.

| check | the rule now | verdict |
|---|---|---|
| The epoch never changes, and a deleted page costs no dropout | A lost page or region begins an epoch and is a disruption. Order holds across it if the agent lived | **Weaker,** as the new design requires. `epoch_stays` and `order_across_epochs` bound it |
| `waits`: UNTRUSTED after any disruption since the reading before | Not if the thread was held up for over 1 ms before the call. One was, for 24 ms | Slightly weaker, and right |
| `handle_order` | Deleted | As strict: `never_backwards` implies it, now that nothing excuses that |
| `order_across_epochs` compared with handles left behind in older epochs, and one orphaned page excused the whole boot | It compares with what the epoch before had reached, and each epoch is judged by the loss that began it. An agent in its first second has not lived through a loss | Weaker in what nobody promised; stricter in the rest |
| `epoch_stays` was timed for each thread | For the first thread that sees the epoch | A starved reader follows late |
| `runs_on` counted the second in which the agent mends a file, and older agents | It does not | **Weaker** by that second, which every other check allows |
| `stays_synced` allowed 1 s for renewal after an outage, but not after a pause as long | After both | An own oscillator's margin runs out alike |
| The starved reader had to follow a new page while it could open nothing | Its clock may stand, and its last starving does not count toward recovery | **Weaker** than 0.3.0, which followed through a cloned child. That child is gone on purpose |
| A cycle's thread that got no tick for a while counted as not SYNCED | The two threads together must not fall silent | As strict: a reader on their handle shows the status |

**Wrong guesses.** That a full host would be where promises broke: once gaps no longer restarted acquisition, it only widened races about lost files. And that a stopped
agent could be upgraded: the check logged a restart that never happened, and raised 73 false alarms about calibration.

### A second opinion on the check

**The problem.** The model that widened the check also changed it whenever it raised a false alarm. So another model, which wrote neither the product nor the check,
judged each change against the design and the manual. No change was made to hide a fault, but six excuses covered more than their reasons did.

| check | verdict | what was too wide, and the rule now |
|---|---|---|
| A lost file is a disruption | Right: the design gives it a new epoch | A daemon's restart with new regions counted as a loss for its whole outage, though the regions go only at its end. It now counts from there |
| `runs_on` | Right: the manual gives the agent a second to hand over | The starved reader's clock could stand from any loss until the next reboot. It may now do so for one period of its starving |
| `waits` | Right: a wait cannot know of a disruption that was over before it began | A thread that was held up could overlook one during the wait too. A fault must now have begun before the call |
| `stays_synced` | Right: a margin runs out in a pause as in an outage | A guest that was SYNCED again could leave once more in that second. Only a SYNCED from before the return is now excused |
| `epoch_stays` | Right | An epoch whose id had come in an earlier boot was not judged. Each boot is now judged apart |
| A cycle's silence | Right, but not "as strict" | The status of a tick counted for nothing. A tick that is not SYNCED is now a dropout |
| `order_across_epochs` | Right: nobody promised order with handles that are left behind | Unchanged. An agent's first second is generous, but from outside we cannot see when it has its page |
| `handle_order` | Right to delete | Unchanged. `never_backwards` includes the thread's own last reading |

Each narrower rule has a case in `test_excuses.py`. None raised a false alarm in the rounds below.
Every promise of docs/reference/promises.md is checked, or listed in tests/audit/README.md as tested elsewhere. Two things are checked only loosely: an untrusted cycle's pace,
to half a second, and the number of epochs that one loss may begin, which has no limit.

### The last rounds

More standard rounds, on fresh seeds.

| round | product | readings, billions | recoveries, and the slowest | worst error while SYNCED | alarms |
|---|---|---|---|---|---|
| 14 | `1f338dc` | 3.80 | 5,329; 2.07 s | 651 ns | `waits`, once |
| 15 | `2545b79` | 3.88 | 5,575; 1.15 s | 980 ns | `waits`, once; `runs_on`, in 5 guests of one host |
| 16 | `4c608bf` | 3.88 | 5,525; 2.47 s | 548 ns | **none** |
| 17 | `3450c9e` | 3.97 | 5,648; 1.87 s | 963 ns | **none** |
| 18 | `099cc8f` | 3.90 | 5,577; 3.92 s | 547 ns | `marker_seen` and `stays_synced` on one host; `recovery_3s` and `stays_synced` on a mixed one; 5 alerts missing |

No reading went back or lay outside its bound, and none of 79,086 acknowledged saves was lost.

- **One lost page was counted up to three times.** Three threads of one handle followed at once, and those that lost the race counted the disruption again, up to 55 ms later.
  One such count fell just before a wait's first reading, so the wait returned LATE with a higher count than its caller had seen. `4c608bf` counts only while the handle is still on the old page. A window of a few instructions remains.
- **Five clocks stood for 4.9 to 6.6 s, unbounded.** The guests were marked in a pause, with their agents dead. The regions were deleted 20 ms after the agents were launched again.
  The daemon was stopped, ran for half a second, and was then dead for 5.7 s. This is the limit that [the manual states](../../docs/internals/clock-page.md#a-lost-page-or-region). It is **open,** and the check still fails on it.
- **`cotime mark` exited 0, and missed the readers of 11 guests.** Their pages were deleted, their agents killed and the daemon restarted, and a copy replaced each region.
  The copy still said that an agent had led the readers over, as one had at an earlier loss. So the tool left the readers' own region alone. One guest stayed SYNCED through three markers,
  and had its dropout 25 s after the first. Its counter ran on, so no reading was wrong, but a frozen counter would have made them so. `copied-region.toml` shows it in 20 s. It is **open.**
- **A mixed host had six dropouts with no fault, and five recoveries of 3.4 to 6.4 s.** In each, both the agent and the daemon were those of 0.3.0. That VM had lost 6% of its time to its neighbours.
- **Five `CotimeGuestRebooted` alerts were missing,** after a power cut at second 38. The rule needs a scrape at which the count of rounds has fallen. [There was none, since the guests had already run more rounds than before](../monitoring.md#reboots-that-no-scrape-saw). It is fixed.

Three findings that were open at round 13 did not come again, but nothing was changed for them: the guest that nobody vouches for, and the two agents that ended.

### Ten minutes on a full host

The benchmark's full hosts ran for 600 s each, with both kinds of oscillator: 24 guests on 8, 4 and 2 cores, and 256 on 4. We ran all eight on `1f338dc`, `2545b79`, `4c608bf` and `099cc8f`.
No reading broke a promise. In 31 of the 32 runs, no guest that had entered SYNCED left it.
In the other, of own oscillators on 2 cores, the worst guest had one dropout, of 0.7 s. That VM lost 2.3% of its time to its neighbours, the most of any run.

**But on 2 cores, half of the guests once took 60 s to enter,** with either oscillator. A responder that has not run for 200 ms may use any core for a minute. On 2 full cores such a wait is ordinary.
All four responders then stayed on one core, and the guests of that core never met one. The check had missed this, since its full hosts have 4 or 8 cores.
Since `4c608bf`, responders go back to their cores as soon as a guest goes unanswered. Short runs, each with a boot, a pause and a restart of the daemon, show the gain:

| full host | product | runs | not SYNCED within 8 s | other recoveries over 3 s |
|---|---|---|---|---|
| 24 guests on 2 cores | `2545b79` | 220 | 8 | 3: 3.2, 3.2 and 3.9 s |
| 24 guests on 2 cores | `4c608bf` | 176 | 0 | 3: 3.0, 3.7 and 3.9 s |
| 24 guests on 4 cores | `4c608bf` | 168 | 0 | none; the slowest took 1.03 s |
| 256 guests on 4 cores | `4c608bf` | 72 | 0 | none; the slowest took 2.21 s |

**So on 2 cores, about one recovery in 180 still misses the 3 s.** Its cause was not traced.
Two boots of 256 own oscillators took 3.85 and 3.02 s, on a VM that lost 1.6 and 1.8% of its time. In the first, the last agent needed 2.2 s to start.

## After the last round

`cotime mark` now tries the readers' old region before it believes a claim, so as root it reaches them after a copy has replaced their region. Without root it could still exit 0 there, until a handover was tied to its file's number. No whole round was run on those changes.

One live run of random faults (`tests/sim/live/test_random_faults.py`, seed 2348785033) then went back by 14 ms. The agents were dead, the guests were paused, their regions were cut to nothing,
and the counter jumped back by 20 ms. By reading, the marker went to a region that the readers do not map. [last-races.md](../last-races.md) has the fix, and those of the other findings that are marked open above.

## The rounds on the final code

A model that wrote none of the product ran thirteen more rounds, each on ten machines and fresh seeds. A *dense* round has random faults on every host, three times as many lost files, and no 0.3.0.
Its other faults are two power cuts and a freeze; round 21 had none of those. Round 26 also had 24 guests that nobody vouches for, in place of one.

| round | product | readings, billions | faults, and lost files among them | slowest recovery | alarms |
|---|---|---|---|---|---|
| 19 | `bc878b3` | 3.84 | 1,716; 213 | 2.90 s | `half_speed` |
| 20 | `b8cfd4a` | 3.86 | 1,790; 224 | 1.30 s | `never_backwards`, unvouched |
| 21, dense | `8ca1463` | 3.77 | 1,835; 677 | 1.55 s | `no_overshoot`, `fields`, `runs_on` |
| 22, dense | `99cd9e8` | 3.67 | 1,745; 628 | 2.55 s | `never_backwards`, unvouched; `order_across_epochs`, `stays_set`, `no_leap_ahead`, `runs_on`, `no_step`; 15 alerts missing |
| 23, dense | `0b70738` | 3.72 | 1,796; 676 | 1.19 s | `never_backwards`, `no_leap_ahead` |
| 24 | `0b70738` | 3.87 | 1,686; 185 | 2.76 s | `runs_on` |
| 25, dense | `6524495` | 3.65 | 1,821; 681 | 1.84 s | `no_crash` |
| 26, dense | `6524495` | 3.70 | 1,709; 633 | 1.25 s | `never_backwards` on two hosts, `fields`, `stays_set`; one alert with no rule |
| 27 | `6524495` | 3.91 | 1,731; 217 | 2.39 s | `stays_synced` |
| 28 | `924d161` | 3.86 | 1,704; 226 | 1.14 s | `fields`, on two hosts |
| 29 | `e2eac88` | 3.84 | 1,645; 194 | 2.88 s | `no_leap_ahead` |
| 30 | `e2eac88` | 3.90 | 1,734; 236 | 1.16 s | **none** |
| 31 | `464080d` | 3.96 | 1,736; 218 | 1.94 s | `fields` |

Rounds 28 to 30 ran the same daemon, agent and library. So one of those three was clean, and nothing that the other two found was fixed.
Round 31 was the only one on `464080d`, whose daemon measures the counter's rate once as it starts. Its six hosts of 4 cores were machines of 8, confined with `taskset`.
In all thirteen, no reading lay outside its bound, none of 219,164 acknowledged saves was lost, and no change of release cost a dropout.

| finding | round | figure | state |
|---|---|---|---|
| A slew that turned round took half of its own vague rate | 19 | 0.495 of the reference's speed, for 2 ms | fixed |
| A guest that nobody vouches for had its counter set back, and its agent was late | 20, 22 | 128 ms and 20 s back | fixed |
| A model that was made for a clock that stood ahead came after the truth had passed that clock | 21 | an overshoot that grew to 17 ms | fixed |
| Full memory left a regrown region blank, and handles went back from private epochs to the shared one | 21 | | fixed |
| The same, in the moment before `cotime mark` has filled a regrown region, on a running guest | 28, 31 | 3 guests, and 6 whose agents were stopped; no reading went back | **open** |
| The only exchange after a marker spanned a stop of 1.3 s. The clock was that far behind, and a second marker stood it as far ahead | 29 | 1.36 s ahead; SYNCED in 2.88 s | **open.** By that arithmetic, a stop of over 1.5 s would miss the 3 s |
| A guest on a full host with no faults got no CPU for 0.9 s, just after its boot | 27 | one dropout, of 0.37 s | **open** |
| The page, the region and the state folder were lost with no agent, so the first epoch came again | 22, 23, 26, 28 | 1.4 s back; 31 s for a sealed reader | a limit, now stated |
| Two handles drew the same private epoch | 26 | 86 µs back | a limit, now stated |
| A marked clock stood, with its page and region lost and the daemon dead | 21 | 4.4 s | a stated limit |
| A cut cost the order across epochs under a living agent, once in each of the two stated ways | 22 | 23 ms and 1 ms back | a stated limit |
| A page that had had no exchange was put ahead by 1% of the daemon's outage | 22 | 27 ms | the manual said 0.1%, and was corrected |

The `no_crash` of round 25 was false. The agent had refused for want of memory, and the check saw that 2.7 s late, since it was waiting for `cotime mark`.

### Checks that were changed in these rounds

Only the model that changed them has judged them. Each has cases in `test_excuses.py`, except the rules for alerts.

| check | the rule now | verdict |
|---|---|---|
| `left_behind` | A handle that cannot follow has no bound in a later epoch | New |
| `runs_on`, for the sealed reader | Its clock must rise every 2 s while the agent that ended its page lives | Stricter: it was not checked. Half a second failed in round 24, where a whole guest waited 0.8 s for a core |
| `no_crash` | An agent may not refuse for a region that is lost as it starts | Stricter |
| The alerts | A lost region under a living agent is no cause for `CotimeGuestRebooted`. A loss with no agent must raise it, but for a cut region, whose counts may survive. A dropout after a reboot must raise its own | Stricter. The exception answers round 22's missing alerts |
| `CotimeGuestSettingFailed` | An unmarked change of frequency is a cause | It had no rule |
| `no_step` | A new handle that has lost the bound is in stairs | The old rule compared two handles' counts, and so missed a marker |
| `runs_on` | An agent has a second to start | **Weaker.** Starts took 0.7 to 1.1 s on a full host, and only a running agent makes that promise |
| `order_across_epochs` | The manual's two exceptions are excused | **Weaker,** as the manual is |
| `stays_set` | Losing every trace of the page is a boot | **Weaker,** likewise. The order and the epoch's id are still checked there |
| `no_leap_ahead` | After a lost file, the 1% counts from the agent's last round, or from the daemon's last time | **Weaker,** likewise |

## Drawn settings, alarms, timescales, stale copies and hung disks

The last round's bugs came from kinds of fault that no live schedule drew. Runs by hand now draw them, since only those have real files and programs.
The simulator's own `--random-faults` does not. `drawn.toml` ran on 72 fresh seeds, with 2,276 faults and 366 million readings, while both the product and the check changed.
No reading was outside its bound, and none ran backwards but by `handles-disagree-after-a-loss`.

| what the check said | runs | what it was |
|---|---|---|
| `no_leap_ahead` by 7 s, and `recovery_3s` | 1 | [A bug, still open](../bugs/copied-region-of-another-timescale-leaves-a-lead.md) |
| `fields`, after a copy was written over the page | 4 | A bug, now fixed: handles followed to the stale file, and the agent could miss the copy |
| `fields`, after a copy was written over the region | 2 | Intended, and now in the manual: a handle comes back from its private epoch. The check allows just that |
| `synced_until` and `fields`, after a pause with no daemon and no region | 1 | A new bug of that day, now fixed |
| `no_leap_ahead` by up to 29 ms, after an undated and a dated marker | 2 | `undated-pause-becomes-a-lead`, now counted by name |
| `no_leap_ahead` by 60 ms, on a page that a copy 11 s old was written over | 1 | Readers allow 1% from the last round that they know of. The check now does too, up to 100 ms |
| `no_leap_ahead` by 84 ms, for a sealed reader on a page that no agent could reach | 1 | **Not traced.** It stood 209 ms ahead, with no bound. Seed 613361618 |
| `left_behind` | 7 | The check: a new timescale begins an epoch on the same page, and a cut file may live on |
| `runs_on` | 2 | The check, for a handle that was cut off while it stood. The other was [a bug](../bugs/stranded-handle-stands.md) |

**No test runs a drawn schedule.** One of those bugs is open and one breach is untraced, so such a test would fail now and then. Only 13 seeds ran on the final check.
`audit_upsets` deals each kind once instead, on a fixed schedule. It leaves out the copies that are written over a file in place.

[release-check.md](release-check.md) goes on from here, with the check before release 0.6.0.
