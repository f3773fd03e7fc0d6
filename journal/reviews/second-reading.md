# A second reading of the tests that changed

A fault test's limits, load, timing and seeds do not change, and none gets a new mark or a retry. A test that was wrong is
replaced by one as strict, and a reader who did not write the change checks that. These are that reader's verdicts on the
changes since 0.5.0, and on two older ones. They rest on the diffs, and on runs on two cores of a busy VM.

## The checker's rule for steps

It [accuses less on purpose](../bugs/judge-takes-a-catch-up-for-a-step.md). **Accepted.**

One kind of real step now passes: a step in the 200 µs after a reader has come back, if the clock was set or held while it was away.
That reader cannot tell it from the end of a legal catch-up. Counting the first reading only corrects the size, and a whole step is still over half of it.

To measure the loss, we cut the catch-up from 20 ms to 20 µs, which is a step by the rule.

| checker | breaches on 300 virtual hosts whose first exchanges stall | in two such live runs |
|---|---|---|
| the old one | 25 | 0 |
| the new one | 25 | 0 |
| the new one without its 200 µs | 25 | 0 |

We had expected the blind time to hide most steps, since a step is likeliest just after a hold. It hid none that the old rule saw.
But the trial showed an older gap. That defect passed ferrowind.toml and counter-jumps.toml in virtual time, with or without the 200 µs, since two close readings must happen to span a step.
Of the synchronizer's 240 tests one failed, and that one is about overshoot. tests/servo/sync/steering_test.cpp now checks the pace of every size of catch-up directly.

## The simulator's daemon may take a real-time priority

**Objected to, and cured.** As root, every live scenario had become easier, and no test set `real_time_daemon = false`.
The full hosts of 24 guests, but for those beside real-time loops, are unprivileged again. So are the 256 guests of test_crowds.py.
The shipped scenarios and the drawn faults keep the packaged daemon's right, so live they no longer try a daemon without it.

## Other changes since 0.5.0

| change | verdict |
|---|---|
| A known bug fails a run unless its test names it | Stricter. The lead's new limit is a minimum with the old ones |
| A long wait is named after a leap only if the leap made it long | As strict. Neither name failed a run before |
| A trapped responder is judged by its longest wait, not by its core | As strict. With the daemon's rescue switched off, 10 runs of 10 failed, at 0.87 to 0.94 s. With it, 30 took at most 0.54 s |
| The starved agent's mark is strict | Safe. The slowest of its commands took 0.94 to 0.97 s in 15 runs, against a limit of 0.4 s |
| The restore during a mount is held by a pipe | Stricter. Its first form began the 30 s late, which its author has mended |
| The test of a watchdog of 200 ms may start the daemon again | Accepted. It is new and injects no fault, and its bug ends every start |
| `cotime events` is expected to exit 3, and to say `guest_missing` | They follow the product. The same events and times are asserted |
| Marks and excuses come off quotas, real-time loops, chrony and the hung disk | Stricter. chrony's one failure was never traced, so it may come back |
| Idle wake-ups, the slice's share and the cost of many events move to the benchmark | Accepted: figures of speed, with no promise in them. Each has a row there |
| A crowd's boot may take over 3 s | Accepted as a figure of speed, with a doubt. The case of 256 had passed without that allowance. The promise of 3 s is still missed with 512, and neither a test nor the benchmark's rows say so now. The recoveries from the pause and the crash keep their 3 s |
| Fixed seeds for properties and fuzzers, and no second turn for unjudged checks | Accepted. Fault tests keep fresh seeds |
| The new test of crushed hosts | Accepted, with a doubt. Its mark also covers a broken slew, an overshoot or a failed run |

## Two older changes

**The lead late in a long outage,** in tests/servo/sync/leads_test.cpp (4c4ecfd). The limit rose from 201 to 701 ms, and the time to be right again from 1 to 2 s.
That is looser, not as strict. **Accepted,** since the old limit demanded a wrong answer: a clock that has drifted 700 ms ahead within its bound cannot stand 201 ms ahead and [keep order](../bugs/marker-after-long-drift-loses-order.md).
The new figure is the manual's 600 and 100 ms, the 2 s lie within the promised 3, and the case of a late agent keeps the old limits.

**The floor of 4 rounds for a herd** (c0cb96f). **Accepted as it stands today.** It applies only to widened spans, and its test still catches 9 guests of 24 in step.
At first it passed smaller bunches in silence. They now count as not judged, and guests that are due at one instant are accused before the floor is asked.
The floor was chosen after a live failure, though, and 5 slow guests in step go unaccused.

## What the first fixes after 0.5.0 loosened (0ebfa6e)

| change | verdict |
|---|---|
| `Order.AHandleThatHidesItsRegionStaysSyncedInADoubleOutage` passed, and got a mark | A real loss, and a known issue. The guess that passed it left a handle [SYNCED on a lost region](../bugs/bound-folder-passes-for-a-loss.md), which is worse |
| Marks for late guests beside real-time loops, and for a crowd's boot | Against the rule. The first is fixed and its mark is off. For the second, see above |
| A herd must also show in the times at which rounds were due | It accuses less where the machine gathered the rounds, and more where the agents did. Accepted: a planted defect is caught |
| The sleeps of a wait are counted on a stand-in for the timer | Accepted. The count on the real timer measured the machine |
| UTC is expected to be SYNCED from the third look, not the second | Accepted. The old test [asked for the bug](../bugs/step-passes-for-steering.md) |
| The synchronizer's test of consent across a restart is gone | Accepted. tests/clock/page/test_faults_together.py restarts real agents |
| The promises except a very wide envelope | Accepted. The bug was fixed first, and what is left follows from the settings |
| They except an undated marker under a held alarm too | A weaker promise in place of a fix, on the argument that already covered an outage. We did not check that argument anew |

## Failures by chance

None showed in the reader's own runs.

| test | runs |
|---|---|
| the three changed cases of test_scheduling.py | 15 |
| test_real_time_loops.py, and the two pauses with lost files | 3 |
| test_waiting_crowd.py, with 512 agents | 4. The one that was timed needed 7 of its 25 s |
| test_unwatched.py, test_standing.py and test_hung_responder.py | 2 |
| test_audit.py and test_upsets.py | 1 |
| the guests under quotas, 12 on 2 cores, unprivileged | 3 for each oscillator |
| the unprivileged crowd, 128 on 2 cores | 5 for each oscillator |

The author of the rules of entry saw that crowd [fail in 1 run of 6](../crowds.md), with two dropouts and a recovery of 3.3 s. That is a true failure, which may show again on two cores. With 256 guests on four, 6 of 6 passed.

So few runs rule out only frequent failures. The tests with emulated VMs were read and not run, and nothing was run under a sanitizer.
Two open bugs of stalled exchanges, [an overshoot](../bugs/clock-drifts-through-a-wide-proof.md) and [a lead](../bugs/wide-bound-stands-further-ahead.md), have no excuse in any live test, so a fresh seed may show one.

## The last changes

Another reader, who ran nothing, judged what came after 1576a59, and two files that the first had not covered.

| change | verdict |
|---|---|
| The tests that changed after 1576a59 | None that 0.5.0 had is looser. The new marks are on new tests |
| An assumption that an exchange soon shows on which side of the truth a clock is | Taken out. Its proof shows only that a fix is costly, since the clock could first leave the wide proof. It would have excused preventable overshoots too. The bug stays a known issue |
| An assumption that the agent may make a mount | Kept, and narrowed to the unprivileged owner that its proof covers |
| `tests/clock/page/histories_test.cpp`: an idle handle may fall once for each consent that it has not met, where it could fall once in all | Looser, and accepted. The old rule was wrong, as history 500,431 shows. Each fall still needs a new epoch |
| `tests/packaging/test_unit_bugs.py`: three marks are off, and the test of a refused start waits for `failed` before it stops the unit | Accepted. A new case checks what a stop in mid-try leaves |

## The changes after 96a5feb

A third reader judged these. The tests with emulated VMs were read and not run.

| change | verdict |
|---|---|
| `waits`: the 1 ms counts from the start of the reading before the call | Looser by that reading's width, and accepted. A reading may sample its count of disruptions anywhere in that width, so the old rule blamed a correct wait |
| `recovery_3s`: a light guest's reader may be silent for 1 s, not 0.5 s | Accepted, though it was set after a failing run. Only the new run of 512 has such guests, and every reading that is not SYNCED still counts. That run cannot show a read that blocks for under 1 s |
| `calibration_used`: a save that began after the kill is not owed | Accepted. It may be the new agent's own, and only the new runs use the rule |
| `order_across_epochs` excuses only the losses that leave no witness | Stricter |
| `audit_good` still excused a late follower after that bug was fixed | The excuse is taken out, with a case that failed before. No live run has been judged without it |
| The disk that is plugged in during a rescan is restored before its driver | Accepted. The old scene no longer rescans, so it would have passed whatever the script did |
| Three tests of a young margin in a crowd get it by a pause | Accepted. A boot no longer gives one, and their limits are the same |
| A booking pays for 24 requests on the ring, not 9 | Still an exact count. It is the product that allows more |
| The story around a marker may have an `unconfirmed` stretch | Looser, since that stretch has no limit here. Accepted: it must still start good, and the test of random faults limits how much is unknown |
| After a 0.5.0 agent's lost page, the tests expect `old_page` in place of good | Stricter |
| `History.ASaveOfAnEarlierReleaseOutlastsAFailedOneOfThis` is deleted, with its mark | The bug is not fixed. It lies in the agents of 0.4.0 and before, to which there is no way back, and the changelog says so |

The other marks that went:

| bug | fixed? |
|---|---|
| `audit-misses-a-late-follower`, `audit-misses-a-jump-before-a-marker` | Yes. Their tests now have five losses, and ask the host too |
| `restore-during-the-mount-hangs` | Yes, by its cause: the script no longer flushes |
| `rescan-brings-back-removed-devices` | Yes. Where a rescan might bring one back, the script asks for a reboot, and the guest has no clock until then |
| `dense-boot-outlasts-a-young-margin` | For a boot, with the test's load and limit unchanged. After a pause, a guest in a crowd still enters with a young margin |
| `lucky-path-enters-late` | For the test's seeds, which now allow no breach. The path is random, so that shows it to be rarer and not impossible |

## The changes after 0.6.0

Another reader judged these from the diffs, and built and ran nothing. The verdicts are model-labelled.

From f53ec575 to c10422f5, it read every change to `tests`, `src/sim/judge`, `scenarios` and the promises.
From b732e95c to f53ec575, it read only the changes to existing files among these: the promises, `src/sim/judge`, `tests/sim/live`, `stolen_time.py`, `test_few_skips.py`, and the audit's `commands.py`, `timeline.py` and `verdict.py`.
It did not read the other changed tests of that range, which are over 100 files, or its new tests, or any of the product's code.

From f53ec575 on:

| change | verdict |
|---|---|
| The sampler on a margin of 20 ms needs 7 clean seconds of up to 40, not 4 of 7. A dropout with no stall fails it at once | Stricter on a quiet machine, and looser on a noisy one. **Objection:** a stall of 0.6 ms excuses the loss of a 20 ms margin. The skip now goes by the sum of stolen time over all cores, which the usual few percent can reach. The sampler also starts only after 0.1 s of calm |
| `audit_good` passes over a gap whose last reading was called before the stretch | Looser by that reading's width, and accepted. Its status may date from before the stretch, and a new case checks both sides |
| `tests/clock/histories/guest.cpp`: a private handle's lead is not counted for each lift, up to where it may have read before a late bend | Looser, and accepted. The whole lead is still counted. The excuse goes by what a handle may have read, not by what it did read |
| Stopped controllers: no stop is allowed, where one was, and far shorter ones count. The mark is off for 94% | Stricter, with the same shares and lengths. All cases now skip on a kernel that stops no controller |
| `drawn.cpp` excuses a repeated tick only while a slower loop skips | Stricter |
| `test_all_clear.py` no longer excuses lost lines, and asks `events` about good stretches | Stricter. Its questions no longer draw from the faults' generator |
| `timer_cases.cpp`: the two ways to read take turns | Accepted. It changes to the other way five times, not once, but stays there for 90 reads, not 490 |
| An observer's page faults are provoked by another user, not by its own | Narrower, and accepted. Two cases keep the mark |
| A new container owes nothing to the old clock only if its region was free and the timescale has changed. The mark is off | Narrower than the marked test, which had neither condition. The new one requires the old clock to count otherwise |
| The loss of a region with its record is judged by the audit's verdict, and its mark has moved to another scene | A better check. **Objection:** the old scene deleted `timescale` too, and its replacement does not |
| `test_unseen_steps.py` takes a spoiled reading from after the agent's end | Accepted. An earlier one said nothing of the step |
| The promises no longer except a false trail | Stricter. It is still an open bug, with a marked test |

Before f53ec575:

| change | verdict |
|---|---|
| The herd's judge forgives a shift that guests share, and gives a guest that hurried four phases | Looser. A shared shift crowds nobody, so that is accepted. With four phases, more moves pass by chance |
| The audit's `recovery_3s` does not count Python's start as silence | Looser, and accepted. The other readers are still judged in that time |
| `audit_knows` allows `unconfirmed` for an outage that a disruption cut short | Looser, and accepted. No exchange can confirm it |
| A loss is orphaned if the agent dies before it has run for a whole second | Looser while the agent is held up. But disorder is now excused only where no witness may be left, which is stricter |
| The crowd of 128 to a core runs for 20 s, not 10 | Accepted. It excused late recovery before too, and now every guest must get a bound |
| Slow exchanges, disk errors that have passed, and stolen time excuse less | Stricter |
| Beyond its envelope, a reading may be out by the drift since the last round too | A weaker promise in place of a fix |
| The promises except programs that miss each other for over 400 ms, where they "hardly ever" had to meet | More exact, but wider |
| The promises on overshoot, on the system clock's rate and on a paused VM's region | Stricter |

These new tests might fail by chance. None was seen to.

| test | why |
|---|---|
| `test_dense_boot.py` | Its bug must show in one of 40 boots, which depends on the machine's speed |
| `test_an_undated_marker_does_not_excuse_the_dropout_before_it` | Its bug must win a race in one of ten tries |
| `test_nor_is_one_within_the_limit_saved_while_the_guests_estimate_lags` | It holds a live estimate to 2 ppm after fixed sleeps, with no allowance for a stall |

## The rest of those changes

A third reader judged these from the diffs, and built and ran nothing. The verdicts are model-labelled.

From b732e95c to cbff05e4, it read every removed or changed line in the 132 files of `tests` and `src/sim/judge` that 0.6.0 had and that have changed, and what was added inside their old tests and helpers. No old file of `scenarios` changed.
It read the net change, so not a test that was added after 0.6.0 and changed again before f53ec575. It read new tests only where they stood beside a change, and of the product only a few diffs.

| change | verdict |
|---|---|
| The marked test of a fed clock slews by 100 ppm, not 20, and feeds four times as often | The feed follows the product. **Objection:** no test holds 1 µs at the promised 10 ppm. The README puts the bug at over 20 ppm, where 1.12 µs was measured |
| `run/test_loops.py`: of three loops, only the fastest must find itself punctual | Looser: 0.6.0 passed the old check. Accepted as the price of one clock, which it now checks. The lost part has marked tests |
| `stolen_time.py` and its users count only cores that stood still, and most excuse no miss that is longer | Stricter |
| Both checkers of calibrations excuse no disk error that has passed | Stricter |
| `periodic.cpp` checks order across threads and children. `histories_test.cpp` allows members no quantum | Stricter |
| `test_random_faults.py` waits for its applications to open the clock, and counts a boot in the counter's file | Accepted. Its faults, seeds and 99% are the same |
| The audit's reboots blank the region's boot, and its packaged programs may take a real-time priority | Accepted. The units give that right. A real reboot leaves another boot's name, not a blank |
| Three tests of stamps give one or two more rounds before a stamp must keep its bound | Looser by those rounds, and accepted. Younger stamps now lose their bound, which errs on the safe side |
| A cycle's error at `trusted_until` is some 110 ns under its limit, not just at it | Accepted. The answer is more cautious, and a new test holds the agent to it |
| `test_fleet.py`: the slow path's 20 hosts must pass, and the mark has moved to 100. The lucky path's mark is off | Stricter, with the same seed |
| `test_known_issues.py` allows no mark outside the README | Stricter |
| `test_real_time_limits.py` waits for the kernel's trace of the hang, not for 10 s | Accepted. Only that hang now counts as the bug |
| `record_test.cpp`, `statistics_test.cpp`, `disruption_test.cpp`, `gaps_test.cpp`, `loss_test.cpp` and `order_test.cpp` expect other answers | Accepted. They follow fixes, and are as exact as before |
| Two tests of a lost region kill the agent before they look for its series | Accepted. The series must now stay with no holder, but no longer has to end beside one |
| Three tests of `test_marking.py` need root, wholly or for a folder | Accepted. CI allows no such skip |
| Old tests of a wide envelope, a confined handle, a removed device and a stalled crowd have marks | Accepted. Each marks a claim that is new, or replaces a check that the bug is there |
| `source_fuzzer.cpp` lets a ptp4l that only measures name its source | Looser by that new state, and accepted |
| `services_test.cpp`, `test_real_time_loops.py`, `library/test_loops.py` and the other files | As strict as before, or stricter |

From eba8da39 to cbff05e4, it read each commit's changes to existing files of `tests`, `src/sim` and the promises.

| change | verdict |
|---|---|
| `SteeredRate.OrTheDaemonStartedInIt` passed, and is now expected to fail | **Objection.** A fix was taken back, which lets a false bound in again, so that guests stay SYNCED beside a chronyd that steers nothing. A setting already cured that |
| The sampler on 20 ms excuses only stalls that use up the margin, and skips only for frozen cores | That cures the objection above. **A new one:** it passes with two dropouts at a start that no stall explains, since the product has them. No marked test has that margin |
| The loss of a region's record deletes `timescale` again | That cures the other objection above |
| The promises on a broken envelope and on programs that miss each other | Both are as in 0.6.0 again |
| The herd's judge has no four phases. A guest that hurried must end up alone in its place | Accepted. It may take a new place, but not beside another |
| The churn excuses no late boot | Stricter |
| The test of scale runs with no other beside it. In a crowd the simulator watches at a real-time priority, and kills guests together | Accepted. The scenarios and limits are the same, but other tests no longer disturb it |
| A restored log on the host must get its line again, and then loses more than a report holds | Accepted. The old check is still made, on a loss that cannot be mended |
| The marked test of a coarse upgrade steps back, and that of an undated marker stops its agent asleep | Accepted. Each now shows its bug without luck |
| The dense boot goes on to 512 guests if 40 boots of 64 are in time | Accepted. But a fix for 64 would now go unnoticed |
| Two live tests wait up to 20 s for a held-up agent's report | Accepted. They wait for a report, not for the answer that they want |
| 0.6.0's time fills no gap in the roll | Stricter |

From cbff05e4 to 6970f86f, it read the net change to the same files.

| change | verdict |
|---|---|
| `SteeredRate.OrTheDaemonStartedInIt` must pass again, and the test of a false answer has its old steps | That cures the objection |
| The sampler ends as an expected failure after a dropout at a start that no stall explains | That cures the objection as far as a test can. The bug is open, and three such starts fail it |
| The README puts a fed clock's lag at over 4 ppm | The README is now right, and the promise of 10 ppm is broken. Still no test holds a gentle slew to 1 µs |
| The marks are off for an observer's cycle, a lost page's epochs and a halved loop | Stricter. The loop has 100 rounds, not 10, but needs eight single steps in a row, not one |
| The test of a clock that is set back takes no wrong comparison for a quick step | Accepted. The marked step of 6 s still shows that the clock was set |
| A rescue's test waits for its thread's start. That of a record made anew waits for the void, and has a second case | Accepted. Their claims and limits are the same |

From 6970f86f to 5fb988c9, it did the same. It read nothing later.

| change | verdict |
|---|---|
| On `hard/slow-path`, one dropout of a guest that entered too soon ends the test as an expected failure | **Objection, which stands.** A fault test was loosened after it failed. The allowance was cut from four to the one that was seen. That it is the known bug is inferred, not traced |
| The mark is off for a region that is put back. A renamed guest's old audit is checked, and a refutation's test loses the ceiling too | Stricter |
| The loop beside a deaf agent runs until it has asked, not for 1 s | Accepted. It has longer to ask, and the same limit on its stall |
| `quiet_fork` wants two quiet looks, and waits for resting threads under AddressSanitizer too | Accepted. It is only set-up |
| A VM whose region was deleted must get a `guest_stopped` line once its launch record goes, where it had to get none | Accepted. The VM has then ended. The old check is now made just before that |

## The changes after 0.7.0

A reader who wrote none of them judged these from the diffs and the bugs' files. The verdicts are model-labelled.
It read the net change to `tests`, `scenarios`, `src/sim`, `.clang-tidy`, `scripts` and `.ci` from 9da0c2ea to ae894665, but for the fixtures and the new scripted tests of `cotime run` and of dropouts' causes, which it read in part.
It ran only the tests that it mended and one new one, and nobody else has read those repairs.

**Not every check is as strict as it once was.** Those marked *looser* below are not. For each, the reader accepts that the old check cannot pass without a worse bug, or could be failed by luck.

### The twelve that 0.7.0 had loosened

Each is compared with 0.6.0 (b732e95c), or with its first form.

| | check | verdict |
|---|---|---|
| 1 | No avoidable dropout on the slowest live path | **Looser, and accepted.** The untraced allowance is gone, and its cause is [fixed](../bugs/lucky-guest-enters-too-soon.md). But any number of early dropouts are excused if the exchanges before the entry called for it, which no agent can avoid. Any silence of 90 ms begins the 3 s again, which widens that excuse. Virtual time allows none on 100 seeds |
| 2 | The sampler on a margin of 20 ms | As strict. No unexplained lapse is allowed, and the cause has a scripted test |
| 3 | A stall excused any step of the clock | Stricter. The steps are exact, on scripted time |
| 4 | A bound during a slew | As strict: 40 ppm and 10 ms again, and 300 ppm too. Its price is that a first correction which no chronyd confirms passed in 0.7.0, and is now [an expected failure](../bugs/unconfirmed-correction-takes-the-margin.md). A true bound comes first |
| 5 | The fed clock in a slew | Stricter. The mark is at 20 ppm again, and 10 ppm must pass |
| 6 | Settings of a tight timer | Stricter: at most 2 in 100 reads, where 49 passed |
| 7 | A loop that speeds up | **Looser, and accepted.** It gains exactly 84 ms, where the first form allowed 62. That is the guide's budget, [whose first step became free](../bugs/run-falling-period-gains-time.md) |
| 8 | Three punctual loops, and a pulse's width | **Looser, and accepted.** [One clock cannot do the first, and the second needs two answers to one call](../bugs/run-second-loop-finds-itself-late.md). The lateness is now asserted exactly |
| 9 | A short loop's sleep; the alarm for a slow breach | As strict. The alarm has 6 and 10 s again. The sleep's window moved from 50-100 ms to 100-144 ms with the product's aim, and is narrower. The throttle's need, for which the test is named, is asked twice over |
| 10 | Extra ticks in drawn programs | As strict. Only the pulses that the report counted are taken off |
| 11 | The first epoch beside a held region; a guest that may never have stopped | The dropped case is back, but as an expected failure: **looser, and accepted,** since [its fix broke plain use](../bugs/first-epoch-is-used-again.md). The reversed expectation is accepted, since it can only turn good into unknown |
| 12 | Three fixes that were taken out | **Looser than while the fixes stood, and accepted.** Those gave a false bound, more late ticks and a false all-clear. Each test now asserts its limit. 0.6.0 had none of the three |

### Other checks that ask less

| change | verdict |
|---|---|
| A clock whose exchanges stop after one round of a recovery may stray by 15 ms in 30 s, where 0.6.0's test allowed 1 ms | **Looser, and accepted.** [No steering has both that and no overshoot](../bugs/new-crystal-outruns-the-leeway.md), and only the second is promised. The new figure is held from both sides. Its price is [a late return after an outage of 23 minutes or more](../bugs/long-outage-in-a-recovery-enters-late.md) |
| The slow path with an absent daemon: no late recovery on 20 hosts became at most 1 in 150 on 500 | **Looser for those 20, and accepted,** though it was changed after it failed. The rate had not moved: 99 against 95 of 40,000. A rate of 1 in 100 passed the old test one time in five, and hardly ever passes the new |
| `audit_knows` allows `unconfirmed` for an outage in which the clock drifted by half of its first bound | **Looser, and accepted.** It follows a fix for a false all-clear, and `audit_good` is unchanged. The product doubts only a drift beyond the whole bound, so needless doubt between the two goes unseen |
| A step of the rate may cost a round trip plus its drift, where an expected failure asked for a round trip | A weaker promise in place of a fix. The formula is tested at five steps. The 400 ms of a steered reference became a formula likewise |
| A stranded handle and a lost VM get series of their own, where expected failures asked for another status and for the VM's name | Accepted. They are other cures than the marks expected, and each raises an alert |
| `test_dense_boot.py` and `test_dense_start.py` gave way to virtual time and a benchmark | **Objected to, and cured in part.** Nothing checked any more that real agents get there in the end. One boot of 64 does again. The start among 512 has no test, and its benchmark has not been run |
| The test of a timescale record that lacks the steering was deleted | **Objected to, and restored.** The daemon still reads such a record, which 0.6.0 stored |
| A guest in an earlier folder of regions was watched for 3 verdicts, not 20 s | **Objected to, and restored.** The daemon takes seconds to find a guest gone |
| The longer trial of row 1 adds an expected failure: [a late return after a very short restart](../bugs/quick-restart-meets-the-long-trial.md) | **Objection, which stands.** No old test is looser, but 0.7.0 kept the 3 s there. They were traded for fewer dropouts, which rank lower, and a fix is left to try |
| The fix for an inherited watch was taken out, with a test of its own | Accepted. It made a child spin. The mark is as in 0.7.0, and now asserts that the parent's check is still right |
| A region that is cut on a disk and put back has no test | Accepted. A cut in memory is fixed, and the mark has moved to a region that is moved aside |
| The way back under libvirt starts from a fresh installation, and the purge meets a VM that was started, not restored | Narrower, and accepted. Two other tests go there and back, and the purge still meets a saved VM |

### The rest

| change | verdict |
|---|---|
| Deleted: the kept release, unfinished upgrades, 0.5.0's account, consent, `.last` file and agent, 0.4.0's saves and mailboxes, and the upgrade from 0.6.0 | They served only those programs. What their files checked of today's programs is in `test_installation.py`, `test_mixed_tools.py` and `test_release_upgrade.py` |
| The mixed releases now meet 0.7.0 | Stricter. No application is restarted, and no dropout is allowed |
| The rescuer's timing, two bugs of `cotime run` and three tests of cycles moved to scripted time | As strict or stricter. The worst case counts, where the best of several tries did |
| The tests of `cotime run`, of lost regions and of the audit were regrouped, and helpers moved to modules | As strict. For `cotime run` we compared the syntax trees. A crash of `cotime audit` no longer reads as unknown |
| A crowd's boot must be SYNCED within 3 s of its first exchange | Stricter. It had no limit |
| Tests are dealt out to parts, and those that wait share cores | As strict. Each of the 28 pytest files with parts collects the same list under two hash seeds |
| Nothing has dropped out of the run | Every test file is in CTest's list. Each name that 0.7.0 had and that has gone was renamed, replaced or deleted as above |
| clang-tidy 22 | 252 checks for 228. The eight that are switched off did not exist in 19. Only three of the analyzer's models, which report nothing, have left the list |
| All other changed tests | As strict, or stricter |

### Expected failures

86 tests of 71 bugs are marked, and `git grep 'known_bug(' tests` lists them. Each mark is strict, and `test_marks.py` rejects any other kind. Each test asserts a limit or a remedy outside its expected failure.
The checkers allow three things by name: disorder after a loss, up to the counter's jumps and the time out of SYNCED; a slow return from an undated leap, up to twice its length and 3 s; and the due entry of row 1.

| figure in the manual that no test held | now |
|---|---|
| A fed clock is over 1 µs off for up to 3 s | Asserted for the end of a slew, where it takes 0.8 s. The scripted feed stays 10 ms behind during a slew, so it cannot judge the start of one of 100 ppm or more |
| 50 ms after a host's CPU comes online, or its TSC is withdrawn | Still not held to that. The second for a write to a register is |
| A margin of 42 ms among 25 guests; 3 MB for departed guests' logs | Still not asserted |

### What might fail by chance

None of these was seen to.

| test | why |
|---|---|
| The sampler on 20 ms | It has no allowance now. Its author saw no unexplained lapse in 600 starts, and each run makes seven or more |
| The two marked tests of test_turns.py and test_stopped_controllers.py, and the starved agent's | Their bugs must show on live timing, so a faster machine could pass them. The first also needs a return within 3 s, with no excuse for stolen time |
| test_machine.py, test_resources.py and test_hampered_readers.py | They keep limits of 2 and 3 s, but now share cores, beside builds |
| test_vcpus.py, the agent alone after a write | It has the manual's second, in an emulator, and the agent looks every 0.9 s |
| The feed's pace in test_chrony.py | A sixth of its gaps must be under 16 ms, for a sleep of 12.5. The limit was 50 for 25 |
| The crowds' boots, the slowest live path and the full host's audit | The first two have new limits on fresh seeds. The last two have more neighbours |

### The last changes, up to 58f2b12e

These are model-labelled by another reader, who wrote none of them.

| change | verdict |
|---|---|
| The checks that the reader above restored or added | Each only adds assertions, or brings back the earlier form |
| The late return after a very short restart | Fixed, so the objection above is met. Its test is plain again, with the same seed and limit, and the judge counts silences from 400 ms again |
| A stepped guest's leap is tested by a pause, and no longer by a step of its host | As strict. A real host that is stepped forgets its leap, so the old test asked for the wrong thing. That case has its own test now |
| A fed clock settles within 1 s, where 3 s were allowed | Stricter |

### Six changes that had no second reader

The reader wrote none of them.

| change | verdict |
|---|---|
| slack_test: slow rounds must reach the sleep of a 4 ms cycle, where it was 10 ms (cefa5c94) | Weaker, and accepted. The old test asked for a round to be put off by 9 ms, which breaks the promise that a jump shows within 130 ms. The new one still needs 2.9 of the 3.9 ms that are allowed, and a test beside it holds the 130 ms |
| test_verdicts.py: a late signal is tried again (36e64e8a) | As strict. Only a try that sent no signal is repeated, and the first that sent one is judged. A wait that never lets the sender run fails |
| rescuer_test: a lift within 1 ms of a loss of the core for over 5 ms is not counted (45f2c747) | As strict. The old limit of 10 allowed for those lifts without telling them apart. The others must now be fewer than 5 |
| test_scheduling.py: the task that never yields starts just after the agent's look at its files (45f2c747) | Stricter. That is the worst moment, and only the set-up is tried again, never the measurement |
| test_faults_together.py waits for the state folder before it kills the agent (d4d979b2) | As strict. A slow disk used to leave some cases with no folder by chance, and the case that deletes the folder does so every time |
| test_capture.py captures from one responder (99390626) | Narrower, and accepted. Every assertion stands, but the order of two stamps was never promised of two responders. `Served.AResponderThatStallsAnywhereInAnExchangeGivesNoFalseSample` judges those. The capture of a late reader still uses the default daemon |

### The tick gauge, the stated frequency and `one_writer`

These are a model's second reading, as of aa4235be. It wrote none of them. Their earlier forms were lost with their commits, so each test was held against its name.
For the first two files we planted 24 faults in `tick_gauge.cpp` and `vouching.cpp`, one at a time, and the tests caught 19.

| test | verdict |
|---|---|
| `TickGauge.StatesTheKernelsRatioWithinASecondAndNothingBefore` | **Looser than its name.** It is strict that no wrong ratio is ever stated, but it first demands the right one at 1,258 ms, so a gauge that is slower than a second would pass. With a look every 250 ms, 10 of its 4,204 frequencies have no ratio at 1,000 ms. All ten are under 0.91 GHz, and all have one at 1,250 ms. So the name is true from 1 GHz, and the manual says "about a second" |
| `TickGauge.BeginsAgainAfterATroubleOrARatioThatTheKernelCannotHave` | **Only half of its name.** The impossible ratio is tested strictly. In the trouble the clock does not move, so a gauge that is merely silent then, and keeps its first sample, passes. With a step of 1,490 ns in place of 0, the product passes and that fault is caught |
| The three tests of `StatedFrequency` | As strict as their names. Leaving out any one condition, either side of the rounding or the guest's scale fails one. No test has a rounding as large as the ratio, or a guest whose counter is a file |
| The planted defect `one_writer` | As strict as its name. Its words occur once in the source, and it makes a responder give up at the first busy writer, as one writer would. It is caught as "lost TAI" in the history in which only that thread is stopped. The same program with no defect passes |

Both tests of the gauge have since been made stricter. The first is now `StatesTheKernelsRatioWithinASecondFromOneGigahertzAndNeverAnotherRatio`, and demands the ratio at 1,000 ms from 1 GHz and at 1,250 ms below that. The second has the step of 1,490 ns.

The fifth fault that passed drops the allowance of 1 ns for the clock's rounding from the lower limit. The scripted samples are 30 ns wide, which hides it.

## The changes before the release of 0.8.0

These are a model's second reading of `tests`, `scenarios`, `cmake` and `.ci`, from aa4235be to 6dc23335. It wrote none of the changes, and ran only the test of links. Its figures come from their authors' logs.
It checked the renames by listing every word that they changed, and found no number or comparison among those.

No limit or seed was loosened. The tests that are marked *narrower* meet less than they did.

| change | verdict |
|---|---|
| The late crowd grows from 256 to 896 guests in steps of 64, where it was 384 | As strict: each crowd must still be SYNCED within 90 s, and one must miss the 3 s. As before, nothing says how small the late crowd may be, so a slower boot goes unseen |
| In four cases the rescuer shares the controller's core | **Narrower, and accepted.** The limit is the same, and only the rescuer's priority lets it run there. But no case of that file now needs a lift from another core, which an agent that is not pinned may rely on. The second's rest after a stall of one core is the product's behaviour, which the test now avoids |
| No real program is tested while the builds and linters run | **Narrower, and accepted.** No assertion changed, and every test is still in one stage. That load was never a stated part of a test, but it had exposed races by chance. The tests that compile something themselves still run beside others |
| Tests waited for the linters' lock | **Objected to, and cured.** CTest counted that wait against a fuzzer's 120 s and a unit test's 900 s. The linters now run first, and the lock has gone with its test |
| Emulated vCPUs take turns on one thread | **Narrower, and accepted.** Four tests are affected. Three check units and CPUs that come and go, and none looks for a race between vCPUs. In `utc_two_hosts` the rounds no longer run at the same time as ptp4l. Its guests learn of a change up to 1.06 s late, where they took 0.59 s and may take 5. Their bounds are no wider |
| The two tests that keep a thread for each vCPU get `no_ipi_broadcast=1`, and one brings its second vCPU online late | As strict. The load and the checks come afterwards, and are the same |
| The containers' VM has one vCPU, and counts instructions | **Narrower, and accepted.** It checks who is a member, and each assertion stands. A container's second and a unit's 10 s no longer pass in real time |
| Each kernel is told its TSC's rate | Accepted. A rate that is 3 to 100 times wrong breaks a stated assumption. The rate is measured against the raw clock, so these guests drift from the daemon's default reference by only a few ppm. Large drifts are left to the simulator |
| The disks of test_unit_bugs.py have `cache=unsafe` | As strict. No test there cuts the power or reads the image afterwards. The disk is frozen or fails inside the guest, which that option does not touch |
| A panic or the end of QEMU fails a test at once | Stricter. Under libvirt a reboot could pass for success |
| Three tests wait until a stopped agent has stopped | As strict. It only makes their set-up certain |
| demo.toml has a standby, UTC, a third crash and a power cut | Stricter. The standby is dead throughout the two earlier crashes, so they are as hard as before. The run ends 2.7 s after the power returns, so that boot cannot break the 3 s, and does not test them |
| The tick gauge's two tests | Stricter, and both now test what their names say. They use scripted time and fixed seeds |
| The known issues are read from their own page | Stricter. A bug may be listed only once, and the README may name no other. The links of `src` are checked too |
| The new tests of steered loops, of a line's age and of a SYNCED that ends early | Their results rest on scripted or virtual time. The marked ones also assert what must still hold |
| The mark is off for a young clock's overshoot | Stricter. The seeds are the same, and it allows 250 ns and no breach, where it allowed 400 ns on one host |
| The tests of a loaded region | The first asserts what it did, with no mark, and a narrower case has the mark. `test_a_load_over_a_guest_that_was_synced_here_is_logged_as_its_end` is **looser than its name,** since any line but `region_deleted` passes |

It also read the product's side of the last fixes, looking for a false all-clear or a broken promise.

| fix | verdict |
|---|---|
| A line is dated by the host after a pause | None found. The age can only grow, and only by a time on the round's own timescale. That can turn bad time into unknown, but only the record makes time good. The marked test now has a narrower case, and its earlier case is a plain test |
| The standby is `unknown` when the daemon's notes are lost | None found. The doctor warns where it could say ok, and the alert takes every state but `ready`. With no daemon running, lost notes still read as `unused`, which the known issues say |
| A report that was loaded from another host is not logged | None found. It is taken for blank, which makes no time good, and only until a guest has reported in that region. It has not met a real QEMU |
| A young clock's frequency stays near its edge | None found. Only the target of the steering moves, and the proof is as it was. It costs [five dropouts in 164,000 hosts](../bugs/young-frequency-outruns-the-first-step.md) |

### What might still fail by chance

| test | why |
|---|---|
| The late crowd | It passes unexpectedly on a core that boots 896 guests in 3 s, which is over twice as fast as ours. A crowd that overloads the core has only the 90 s, but the late one is at most 64 more than one that was on time |
| The packaged demo, on two cores with a fresh seed | Its slowest boot took 0.64 to 1.03 s of the 3 s in six runs. Beside three busy loops it took 1.59 to 2.95 s |
| `events_random_faults`, on a fresh seed | **It did fail twice,** on seed 66445827 and a busy machine, once with the fix for a loaded report and once without. The audit called 98.3% and 98.9% of the clean readings good, where 99% must be. It called no other reading good. Four other runs passed. The cause has not been traced |
| The two tests with a thread for each vCPU | They avoid the emulator's hang only while the kernel patches nothing, which no test checks |

### What virtual time promises of SYNCED

This is a model's second reading of a45cff11 and fd0daec5, which [changed what the virtual judge is told](../bugs/synced-ends-before-its-promise.md) of `cotime_synced_until`. It wrote neither.
It replayed six crushed hosts before and after, and compared every field of their reports. Four are the same. On seeds 601298 and 601755 only the breach of this promise has gone, and the dropout is still listed.

| change | verdict |
|---|---|
| `Reader::outlook` calls `prospect_at` | The library's answers are unchanged. Each of the three branches has the same condition, time and width as before, from the same terms and counter, and `stands` is still false |
| `PageModel` promises what `prospect_at` gives | **Asks less, and accepted.** The judge's own code is untouched. It no longer holds the clock to a new model's margin in the 262 µs before that takes over, if the old one ends sooner. No application was ever given that promise. It is now stricter if the next model does not begin SYNCED, since it checks the library's answer there |
| `PageModel` works that out once for each leg | Sound. Every change of the terms raises the generation, a boot resets the whole page, and the answer depends on the counter only through its leg |
| The two share one rule | Accepted. A promise that is too long still shows, since the judge compares it with later readings. One that is too short, but never falls, is no breach, live or virtual, and was none before. The new unit test states its expected times without `prospect_at`, on both sides of the limit. It does not reach the branch for a next model that is not SYNCED |
| The mark is off for a SYNCED that ends early | Stricter. The old seed stays, a second is added, and neither may break this promise |

### The standby's test on two cores

This is a model's second reading of 6a698bbc and 9ec4228d, which [give a small machine fewer guests](../standby-simulated.md#on-two-cores). It wrote neither, ran only the test of links, and did not repeat the authors' runs.

| change | verdict |
|---|---|
| On four cores or more | As strict. Both scenarios keep their exact text, and no limit or assertion changed |
| On fewer cores, six guests for each | **Narrower, and accepted only as an open fault.** It is the load for each core that four cores have. But the lapses need the faults as well as the load, so they are the product's, and no test now meets them. The tests of promises and dropouts share these runs, so they meet the lighter load too. So does one-at-a-time.toml, for which the journal has no figures |
| The group of guests 12 to 23 | The first commit left it naming guests that a small run lacks. The second mends that. If a scenario's numbers change, the replacements silently do nothing |
| The manual's new sentences | **Objected to.** "That has been seen" states a cause that the journal only infers. The 12 ms match 20 ms less one tick, and the journal has no measurement of them. Readings stay SYNCED only for as long as their holdover margin lasts |
| The promises | Their text is unchanged, but they say without exception that a standby keeps UTC and TAI SYNCED. So this is a shortfall, and **the known issues, which claim to list every one, leave it out.** The lapsed stamps were not called SYNCED, so no answer was wrong |
| `runs` lasts for a module, where it lasted for a session | Safe under CTest, which gives each file its own process. Only test_scenarios.py and test_long_scenarios.py also use it, and they get the same files as before. If one pytest is given several of these files, each starts the scenarios of all, since `chosen` looks at the whole session. That costs only time |
