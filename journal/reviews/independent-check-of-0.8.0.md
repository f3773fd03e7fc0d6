# The independent check of release 0.8.0

A model that wrote none of the product listed the promises from the customer's brief and the manual. It then checked applications' records against them, on commit d97e9f89. Five small changes to the code came later, and had only [a short repeat](#a-short-repeat).

**No promise about time or calibration was broken, outside the [known issues](../../docs/known-issues.md).** That rests on 371 million readings under 2,808 faults, and on 749 acknowledged saves.
Two reports can mislead, in ways that the manual now states: a [dropout that stays planned](#a-dropout-that-stays-planned), and a [standby that is called incomplete](#a-standby-that-is-called-incomplete).

## What is promised, and what checked it

Three checkers ran, and none shares code with the simulator's judge:

- The *audit* is [tests/audit](../../tests/audit/README.md), on real programs with no simulator.
- The *strikes* are [the check of the standby](standby-check.md).
- The *soak* is the one of [an earlier review](soak.md), which is kept with the scripts of earlier bugs. Its guests' counters really freeze and jump.

| promise | audit | strikes | soak |
|---|---|---|---|
| No reading is below an earlier one of any thread or process, in its epoch. Observers have their smaller promise | yes | members | yes |
| The clock slews, within 500 ppm while SYNCED | yes | yes | yes |
| SYNCED has a bound of at most 1 µs, and the truth is inside it | yes | yes | yes |
| The bound of HOLDOVER is true | yes | yes | yes |
| SYNCED returns within 3 s of a pause or a crash | yes | yes | yes |
| A correction overshoots by at most 250 ns | yes | | yes |
| Guests that recover together do not flood the daemon | in one run | | |
| An outage is ridden out for 400 ms, or for 30 s on a shared oscillator | yes | | yes |
| With a standby, the daemon's failure ends nobody's SYNCED | | on the reference and TAI | added |
| SYNCED lasts as long as `cotime_synced_until` said | yes | yes | yes |
| Stamps and translations have true bounds, except for 20 ms after a step | UTC | TAI | UTC |
| No tick is early, and each is given or counted | yes | on TAI | yes |
| An acknowledged calibration survives kills, and either disk's loss | yes | kills | yes |

Reading the three against this list showed four gaps:

| gap | what was done |
|---|---|
| Only the strikes ran a standby, with four guests whose counters never jump | A copy of the soak got a standby, which was killed and stopped too. A fault of the daemon then excused no dropout, and delayed no recovery except that of a new region |
| Random faults seldom last 30 s, and never pause all guests for that long | [no-standby.toml](../../experiments/standby_check/no-standby.toml) pauses all 24 for 30 s, and kills the daemon for 35 s |
| The strikes' checker prints a lapse from SYNCED, but does not fail for it | Every line of its output was read |
| No script showed that the strikes' checker can fail | [doctor.py](../../experiments/standby_check/doctor.py) does |

## The checkers can fail

`doctor.py` planted 17 faults in the record of seed 183153, one at a time, and each was caught. Among them were a reading 1.5 µs early and one as late, a false bound in HOLDOVER, a step back on one handle and one between two processes, a lapse, a wrong TAI, an early tick and a lost save.
The soak planted 19 kinds of breach in a live run, seed 949519, and caught all of them. The audit has its own tests of doctored records, which were not run here.

## What ran

Every seed was fresh, and none of these runs was repeated. Each had four cores, or two for the strikes, on a machine that did other work too. The soak's faults include each guest's first boot.

| checker | standby | faults drawn | seed | guests | seconds | faults | readings | saves | slowest recovery |
|---|---|---|---|---|---|---|---|---|---|
| audit | no | ordinary | 432878 | 24 | 60 | 28 | 72,028,656 | 201 | 0.99 s |
| audit | no | any | 118479 | 24 | 60 | 53 | 84,203,539 | 224 | 2.65 s |
| audit | no | `no-standby.toml` | 732126 | 24 | 100 | 3 | 4,668,042 | 58 | 0.22 s |
| soak | no | ordinary | 455890 | 24 | 75 | 485 | 47,280,873 | 99 | 0.21 s |
| soak | no | lost files | 144519 | 24 | 60 | 312 | 45,063,245 | 44 | 0.34 s |
| soak | yes | ordinary | 564259 | 24 | 75 | 446 | 46,279,680 | 47 | 0.21 s |
| soak | yes | ordinary | 581316 | 24 | 75 | 517 | 70,178,044 | 58 | 0.19 s |
| strikes | yes | mild, `raw` | 183153 | 4 | 60 | 422 | 240,493 | 7 | under 3 s |
| strikes | yes | mild, `tai` | 907731 | 4 | 60 | 299 | 240,665 | 9 | under 3 s |
| strikes | yes | harsh, `raw` | 550391 | 4 | 60 | 118 | 237,051 | 1 | under 3 s |
| strikes | yes | harsh, `tai` | 118160 | 4 | 60 | 125 | 231,979 | 1 | under 3 s |

No reading was outside its bound, but for the 20 ms that the manual allows after a step of the host's clock. There a reading was wrong for under 3 ms once the daemon or the standby ran, and a translation for under 14 ms.
In the two soaks with a standby, the daemon failed 21 times and the standby 5 times. No guest left SYNCED for that, and neither did UTC. The largest overshoot in the soaks was 74 ns.

## Every alarm

Seeds 581316, 183153, 550391 and 118160 raised none. *Inferred* marks a cause that the record fits, but does not prove.

| seed | alarm | what the record shows | whose |
|---|---|---|---|
| 455890 | `planned_too_long`, 1 | See [below](#a-dropout-that-stays-planned) | **the product's** |
| 564259 | `standby_not_ready`, 1 | See [below](#a-standby-that-is-called-incomplete) | **the product's**, inferred |
| 455890 | `cause agent_down`, 1 | The guest was paused for 2 s, 6 ms after its new agent was launched. So no agent had yet run, and the cause is true | the checker's |
| 564259, 144519 | `cause region_deleted`, 2 | The soak rebooted a guest and deleted its region. In a separate trial, that was logged as `guest_stopped`, even beside a stopped standby. It was `region_deleted` only if another process had the region open, as the soak's own commands do | the checker's, inferred |
| 564259 | `trust_ended_early`, 1 | Just after a recovery, an exchange widened a bound to 307 ns. Half of these cycles allow 300 ns, and [the manual](../../docs/reference/library.md) says that an exchange may bring `cotime_cycle_trusted_until` forward | the checker's, inferred |
| 907731 | One guest's TAI lapsed for 10 ms | Its agent had been dead for 0.12 s. At the next agent's start its bound was 792 ns, and the translation added 253 ns. A standby does not cover an agent's death | as the manual says |
| 144519 | `below_synced`, 14, in 8 guests | Each had no bound, was in a private epoch after a lost file, and was under 5 ms low. No handle went back | [a stated limit](../../docs/internals/clock-page.md#limits) |
| 144519, 118479 | `epoch_back`, 1, and 44 that the audit itself counts as known | The soak's was 5 ms low in a new epoch, after page, ceiling and region were lost with no agent running | [a known issue](../bugs/handles-disagree-after-a-loss.md) |
| 144519 | `stamp_lost`, 8 | In five the region was lost or cut, in one the page was cut, and in two it was deleted with no agent running | [a known issue](../bugs/stamps-lose-their-bound-before-a-handover.md) |
| 144519 | `found_wrong`, 3, of one event | The region was cut just after its marker | [a known issue](../bugs/lost-marker-is-found-wrong.md) |
| 432878, 732126 | `audit_knows` with `unconfirmed`, 7, in 5 guests | Own oscillators dropped out in an outage, having drifted by less than their first bound. So the first exchange after it must have been too slow to prove 1 µs, which [confirms nothing](../../docs/reference/audit.md#what-an-exchange-confirms). The logs have round trips of 1 to 3 µs from then, but do not say which exchange counted. The checker lacks this rule | the checker's, inferred |
| 118479 | `audit_knows` with `old_page`, 107 | All follow a loss of the regions. The reader under seccomp can never open the new page, so [no time is good](../../docs/reference/audit.md#after-a-lost-page). Two guests on their own gave the same alarm. The checker lacks this rule | the checker's, inferred |
| 118479 | `runs_on`, 12, in one guest | Its clock stood with no bound after a lost file, while two new agents each took about 2 s to start. The load average was 185. With the same faults and only two guests, each started in under 50 ms, and the alarm did not come | the machine's, inferred |
| 732126 | `max_unchecked`, 2 | Both guests left SYNCED within 30 s, and stayed out. The checker wants a reading in the outage's last 150 ms, and their last came 153 ms before its end | the checker's |

### A dropout that stays planned

A guest was marked while its agent was dead, and had no bound for 5 s. The agent came back, and the guest rebooted 0.4 s after it was SYNCED.
The host's log calls that dropout `marker`, which is planned. [The manual](../../docs/reference/audit.md) says that a marker explains only 3 s.

A trial showed it again with a reboot 0.2 s after the agent's start. With 2.5 s, the cause was `agent_down`, as it should be.
The daemon reads a guest's report once a second, and the reboot took the only report that told a dead agent from a paused VM. The readings were right, and `cotime audit` called none of that time good.

### A standby that is called incomplete

For 5 s, `cotime status` did not call a running standby ready. Each call took about 2 s on that crowded host, and three guests left meanwhile. The soak did not keep the answers.

In a trial, the command was slowed by stopping it again and again. It said `ready` in 10 of 10 calls on a calm host, and `incomplete` in 6 of 6 while guests were leaving. At its usual speed it said `ready` in all 59 calls while guests left and came.
The command counts the served guests first, and reads the standby's count later. The next call on a calm host is right.

## A short repeat

The soak ran again for 40 s on commit 5f74e41b, which has a change to the servo. No reading went back or was outside its bound, and no acknowledged save was lost.

| standby | seed | faults | readings | saves | slowest recovery | alarms |
|---|---|---|---|---|---|---|
| yes | 552840 | 216 | 26,451,610 | 22 | 0.18 s | 1 `trust_ended_early` |
| no | 552841 | 265 | 30,216,830 | 28 | 0.16 s | 2 `trust_ended_early`, and 5 `overshoot` of one event |

The three `trust_ended_early` are like the one above. Each came soon after an agent's restart, with a bound of 317 to 397 ns.

In the `overshoot`, a guest recovered from a marker and was SYNCED for 0.21 s, with a bound of at most 105 ns. It was then paused for 2.1 s, and came back in HOLDOVER, up to 293 ns off on the other side, with a bound of 1.9 µs.
The correction had ended before the pause, so this is drift in an outage. The checker takes a correction to be over only after 0.3 s of SYNCED. That makes it the checker's alarm, by our reading of the promise, which does not say when a correction ends.
A second reader agrees: the clock was within 105 ns when its exchanges stopped, and the 293 ns came from 0.14 ppm over 2.1 s with no correction.

## The scripts of earlier bugs

Each has a control and a trigger. Up to four ran at once on the same four cores.

| bugs of | run | hold | the others |
|---|---|---|---|
| 0.7.0 | 9 | 8 | The steered reference, below |
| 0.6.0 | 98 | 96 | The shared log and the dead daemon's standing, below |
| earlier releases, in the core and the library | 38 | 35 | Three whose set-up no longer fits, below |

One of 0.7.0's is the simulator's scenario of an overshoot after a move, which broke on 14 of 40 seeds. It held on all 40, and the worst overshoot was 7 ns.

| script | what it said | why |
|---|---|---|
| A steered reference rides out under 400 ms | 376 to 381 ms at a limit of 1 ppm | The promise was changed on purpose. [The manual](../../docs/reference/promises.md#outages) now gives a formula, which makes 367 ms for this round trip |
| A shared log is rotated away | It lost "-91" dropouts | The script uses one folder for two trials, and miscounts. It did so on 0.7.0 too |
| A dead daemon's standing is shown as fresh | Its set-up failed, twice | Changed on purpose: the doctor now warns of a time daemon that cannot be asked, and the script's chronyd has no port. With `time_source = "off"`, it holds |
| An early save drops the asymmetry | Its set-up failed | It was given three cores, and needs four. With four it holds, and is counted so |
| Readings on Python 3.14 hash to zero | Its set-up failed | It had not been told where that Python is. It then held, and is counted so |
| Two that put back a stale copy of `PATH.last` | That file does not exist | Changed on purpose: `PATH.ceiling` took its place in 0.7.0 |
| A lift lapses when the bound grows | Its set-up failed | It waits for a bound to return after an unmarked freeze with no agent. The control's 169,701 readings now all have no bound, which is true, and none went back. The trigger was not judged |

These were left out:

- the storm of rescuers, which can hang the machine;
- the list of regions that overflows, which needs 2,900 guests;
- the slice that takes real time from controllers, which needs a special kernel;
- seven that need release 0.5.0;
- for lack of time, the earlier releases' scripts on connectors, guards, operators, VMs, load and reports from the field.

## What it does not show

- The guests were processes, except in the few scripts that boot an emulated VM. No power was cut.
- A check from outside sees an error only beyond the two readings of the truth around a call, which were typically 70 to 120 ns apart.
- TAI was a mock clock's, and the strikes alone checked it. So with no standby, TAI was checked only while both were away, 17 times.
- No run had over 24 guests, or lasted over 100 s.

## After the last change

The same soak ran for 40 s on 6dc13a03, which has the release's last change to the product. No reading went back or was outside its bound, and no acknowledged save was lost.

| standby | seed | faults | readings | alarms |
|---|---|---|---|---|
| yes | 668668 | 232 | 33,035,287 | none |
| no | 668669 | 313 | 38,245,055 | 2 `cause guest_rebooted`, in two guests |

The checker shows one of the two in full. That guest rebooted while the daemon was dead, and the daemon dated the reboot at its own return, 2.8 s later. [The manual](../../docs/reference/audit.md) says that it takes the latest possible time, and the checker allows 1.5 s.
So that alarm is the checker's. We take the other for the same, and did not trace it.
