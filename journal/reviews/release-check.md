# The check before release 0.6.0

A tester who wrote none of the product extended [the independent check](independent-check.md) to what is new since 0.5.0, to 512 guests, and to the way in which systemd runs the programs.

## What is promised, and what checks it

[tests/audit/README.md](../../tests/audit/README.md) has the whole list, with each rule. These were new:

| promise | checked by |
|---|---|
| Members keep one order. An observer keeps its own, and that among SYNCED readings | `never_backwards`, as before. Who is a member is the library's own word |
| A kernel timestamp is converted with a true bound | `bridge` |
| A cycle's descriptor rings shortly before each tick | `cycle_descriptor` |
| A cycle on UTC or TAI has a true bound, keeps its schedule, and is trusted for as long as it said | `cycle_bound`, `trusted_until`, `polled_tick_early`, `polled_tick_result` |
| `cotime run` keeps a loop in phase, never sets its clock back, and signals each loss of trust | `run_phase`, `run_clock`, `run_signal` |
| `cotime wait` ends once the clock is SYNCED, or at its timeout | `wait_command` |
| Python's readings, waits, stamps, translations and bridges mean what C's do | the same checks, on a Python program's record |
| The host's source is the time daemon's word, and fresh | `source_true`, `source_fresh` |
| `cotime audit` calls no time good in which a reading was not SYNCED, and knows calm time | `audit_good`, `audit_bad`, `audit_knows` |
| A hung disk holds up neither the watchdog nor a restart | `signs_of_life`, `recovery_3s` |

`tests/audit/test_features.py` shows each new check failing on a made-up record.

**Not checked:** trusted ticks on TAI, since the machine has no TAI offset; ptp4l as the source; a daemon or an agent with real-time priority, since the machine refuses to raise that limit;
`cotime wait --margin`; the report of `cotime run`, and its runs on UTC; cycles in Python; and the order between Python's readings and other processes'. A run by hand cannot freeze or move the counter.

## The old rig, judged

Its method is sound: it brackets every call, and shares no code with the product. It had these gaps.

| gap | now |
|---|---|
| It never set `NOTIFY_SOCKET`, and it killed whole process groups, so `cotime-disk` never ran | `packaged = true` does as the units do |
| It excused disorder between epochs after any loss with no agent. Since [the bequest](../bequest.md), the manual allows that only after a cut, or if the ceiling goes with both page and region or after a jump | It excuses just those |
| Faults that were due during a slow boot were dropped, with no word | They are dealt late |
| An observer may be in another epoch for 3 s after any disruption, where the manual says until the clock has a bound | Unchanged |

**The simulator's judge was wider than the manual,** and excused every loss with no agent. A patch that narrows it was not applied until [later](../bugs/judge-excuses-any-loss-with-no-agent.md).
Its live tests draw fresh seeds, and its soak had only 26 runs, on 2 cores each: 11 of those tests' draws with a loss near an agent's death, 5 of `lost-files`, and 10 with 42 such losses each.
None showed any disorder. Two failed in checks that the patch does not touch, and neither was traced or repeated:

- In [one](../../experiments/narrow_judge/second-daemon.toml), a second daemon did not end. The regions' folder was replaced 0.25 s after its start, so we guess that it took the new folder.
- In [the other](../../experiments/narrow_judge/slow-recovery.toml), two guests took 3.02 and 3.23 s to be SYNCED. Both came back at 17.3 s, so we guess that the daemon or the machine had stalled.

We also thought that `Check::kUnset` lets a confined reader go back to UNSYNCED. It does not: that is `Check::kOrder`, which no loss excuses. It only lets a reader that never had a time stay without one.

## Fuzzers

| parser added since 0.5.0 | fuzzer |
|---|---|
| The record and ledger of events, and the daemon's handover | `events`, as before |
| Replies of ptp4l and chronyd | `source`, as before |
| Streamed corrections | `server` writes over them. `tests/protocol/transport/stream_test.cpp` tries every damage to two adjacent bytes |
| Times, windows, periods and signals on command lines; `time_source`; the ELF and `#!` headers that `cotime run` reads; QEMU's arguments in a definition | `commands`, new |
| `COTIME_RUN`, and the ledger that a program can write | `run`, new |
| The ceiling, the region's note, `last-page`, 0.5.0's copy of the last entry, and lines of `/proc` | `clock_files`, new. It damages the note, and forges none with a right checksum |
| A whole page of 0.5.0, and the deputy's reply | none |

All nine ran for 150 s from seed 1 under ASan and UBSan, sharing five cores, and found nothing. The new ones made few runs: `clock_files` 9,696, `commands` 32,738 and `run` 835,188. No defect was planted for them.

## Results

Every host was full, and `packaged`. The first six runs were on `6218a23` or just before, and the last two shortly before `dde0638`. The machine's other cores were busy.

| run | cores | readings, millions | faults | worst error while SYNCED | slowest recovery | alarms |
|---|---|---|---|---|---|---|
| `ordinary-24`, seed 1 | 8 | 72 | | 202 ns | 1.17 s | 1 false |
| `ordinary-512`, records on a disk | 8 | 98 | 16 | 321 ns | 9.64 s | 357. Those that we traced were the rig's; 145 of `audit_knows` were not traced. 141 of those say `not_watched`. The disk may be the cause, since all 512 agents warned that they could not write their event logs |
| `ordinary-512`, with a boot of 51 s | 8 | 98 | 7 | 253 ns | 6.99 s | 1,195. Those that we traced were false |
| `any-fault-24`, seed 1 | 4 | 81 | 33 | 230 ns | 2.47 s | 12 of `cycle_descriptor` |
| `any-fault-24`, seed 2 | 4 | 79 | 40 | 297 ns | 2.01 s | 16 of `cycle_descriptor`; 1 false |
| `ordinary-512` | 8 | 107 | 16 | 224 ns | **4.84 s** | **13 of `recovery_3s`,** and 4 that follow from them |
| `ordinary-24`, seed 3 | 4 | 75 | 39 | 225 ns | 1.99 s | **5 of `cycle_descriptor`** |
| `any-fault-24`, seed 2 | 4 | 77 | 40 | 213 ns | 2.88 s | none |

No reading lay outside its bound or went back within an epoch, and no acknowledged save was lost. The runs with lost files also showed `audit-misses-a-late-follower`, and three times `handles-disagree-after-a-loss`.

- **With 64 busy guests to a core, an agent can take 3 to 5 s to start.** That happened in 13 of 568 starts. In those that we looked at, SYNCED came within 0.6 s of the page. We guess that each hand-off to a thread or a child costs a lap of the scheduler.
  Such agents also warn that a sound disk has timed out. One guest dropped out 0.6 s after it had entered SYNCED, as it got no CPU for that long.
- **A cycle made its descriptor readable up to a period early,** so the wait held up the loop for 5 to 18 ms. That is [fixed](../bugs/descriptor-rings-for-a-tick-already-given.md), and one more run of that seed had no alarm.
- **`cotime mark NAME` took 0.75 s of CPU beside 5,900 processes.** 128 calls at once took 85 s, and 110 calls said that they had run out of time. So the large host uses `--all`.

## False alarms, and what was changed for them

| alarm | cause | the rule now |
|---|---|---|
| `audit_knows` | A guest hung and then rebooted, so the last 6 s before the hang were never written | They count from the hang |
| `audit_good` | A good stretch fell between two readings | It needs a reading inside |
| `cycle_descriptor`, 28 times | All had missed a tick, as a thread does that is held up within the call. Some may have been the true breach | It goes by the first tick that was missed |
| `waits` | The thread was held up for 31 ms within the reading before the call | The hold-up counts from that reading's start |
| `recovery_3s` | Readers waited for the disk, wrappers took seconds to launch an agent, or a SYNCED reader waited 0.6 s for its core | Records go to a tmpfs, an outage lasts until the program itself runs, and a light guest's silence counts from 1 s |
| `calibration_used` | An early agent saved before the last was launched | Only saves from before the kill are owed |
| `fields` | The last fault landed after the run's planned end | The run lasts 4 s past its last fault |

## Repeated on `a34bf82`

| run | seed | cores | readings, millions | faults | worst error while SYNCED | slowest recovery | alarms |
|---|---|---|---|---|---|---|---|
| `ordinary-512` | 2084639756 | 32 | 183 | 17 | 205 ns | 2.27 s | 42 |
| `ordinary-24` | 1752017645 | 8 | 74 | 26 | 166 ns | 1.29 s | 13 |
| `ordinary-24` | 1153694399 | 8 | 75 | 39 | 174 ns | 1.41 s | 1 |
| `any-fault-24` | 806658650 | 8 | 89 | 58 | 335 ns | 1.21 s | 53 |
| `any-fault-24` | 1674389782 | 8 | 83 | 53 | 244 ns | 1.44 s | 90 |

Every run failed. No reading lay outside its bound or went back, and no dropout lacked a fault. A second tester traced at most two alarms of each kind, and changed no rule.

| alarms | what happened | judgement |
|---|---|---|
| 8 of `audit_good`, in two guests | The page's folder was lost around an agent's death. Both audits said good while the starved reader was not SYNCED for 2.4 and 2.8 s, and the sealed one never again | A false good. It seems to be the limit [after a lost page](../../docs/reference/audit.md#what-good-speaks-for) |
| 3 of `fields`, in one guest | A paused guest lost its page's folder and region, with no daemon. Its readers took private epochs, then were SYNCED in the old epoch for 0.44 s | **New; cause not traced.** Their bounds held. It resembles [a known bug](../bugs/synced-on-lost-files.md) |
| 1 of `runs_on` | Region and page's folder were lost with no agent. The starved reader, which could not follow, stood for 3.70 s | **Open.** The manual lets it stand; the check allows 2 s |
| 10 of `left_behind` | A copy 22 ms old was written over the page, and the epoch went on. The sealed reader later followed a new timescale | The rig's: it takes the page for lost |
| 56 of `audit_knows`, `unconfirmed`: all those of the ordinary runs | The guest's audit calls the time from a daemon's death to the dropout unknown. Those on hosts of 24 were not traced | [A stated limit](../../docs/reference/audit.md), which the check lacks |
| 121 of `audit_knows`, `old_page` | Not traced | Probably the stated answer, since the sealed reader keeps a lost page open |

Among 512 guests, the daemon's first restart took 3.5 s where 0.1 s was planned, and guests on own oscillators dropped out for 2 s. The check excuses a launch. We did not trace whether the rig or the daemon was slow.
That delay also cut the next fault, a hang of 0.3 s, to 1 ms.
