# A second reading of the tests that changed

A fault test's limits, load, timing and seeds do not change, and none gets a new mark or a retry. A test that was wrong is
replaced by one as strict, and a reader who did not write the change checks that. These are that reader's verdicts on the
changes since 0.5.0, and on two older ones. They rest on the diffs, and on runs on two cores of a busy VM.

## The checker's rule for steps

It [accuses less on purpose](bugs/judge-takes-a-catch-up-for-a-step.md). **Accepted.**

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
Of the synchronizer's 240 tests one failed, and that one is about overshoot. tests/sync/steering_test.cpp now checks the pace of every size of catch-up directly.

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

**The lead late in a long outage,** in tests/sync/leads_test.cpp (4c4ecfd). The limit rose from 201 to 701 ms, and the time to be right again from 1 to 2 s.
That is looser, not as strict. **Accepted,** since the old limit demanded a wrong answer: a clock that has drifted 700 ms ahead within its bound cannot stand 201 ms ahead and [keep order](bugs/marker-after-long-drift-loses-order.md).
The new figure is the manual's 600 and 100 ms, the 2 s lie within the promised 3, and the case of a late agent keeps the old limits.

**The floor of 4 rounds for a herd** (c0cb96f). **Accepted as it stands today.** It applies only to widened spans, and its test still catches 9 guests of 24 in step.
At first it passed smaller bunches in silence. They now count as not judged, and guests that are due at one instant are accused before the floor is asked.
The floor was chosen after a live failure, though, and 5 slow guests in step go unaccused.

## What the first fixes after 0.5.0 loosened (0ebfa6e)

| change | verdict |
|---|---|
| `Order.AHandleThatHidesItsRegionStaysSyncedInADoubleOutage` passed, and got a mark | A real loss, and a known issue. The guess that passed it left a handle [SYNCED on a lost region](bugs/bound-folder-passes-for-a-loss.md), which is worse |
| Marks for late guests beside real-time loops, and for a crowd's boot | Against the rule. The first is fixed and its mark is off. For the second, see above |
| A herd must also show in the times at which rounds were due | It accuses less where the machine gathered the rounds, and more where the agents did. Accepted: a planted defect is caught |
| The sleeps of a wait are counted on a stand-in for the timer | Accepted. The count on the real timer measured the machine |
| UTC is expected to be SYNCED from the third look, not the second | Accepted. The old test [asked for the bug](bugs/step-passes-for-steering.md) |
| The synchronizer's test of consent across a restart is gone | Accepted. tests/clock/test_faults_together.py restarts real agents |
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

The author of the rules of entry saw that crowd [fail in 1 run of 6](crowds.md), with two dropouts and a recovery of 3.3 s. That is a true failure, which may show again on two cores. With 256 guests on four, 6 of 6 passed.

So few runs rule out only frequent failures. The tests with emulated VMs were read and not run, and nothing was run under a sanitizer.
Two open bugs of stalled exchanges, [an overshoot](bugs/clock-drifts-through-a-wide-proof.md) and [a lead](bugs/wide-bound-stands-further-ahead.md), have no excuse in any live test, so a fresh seed may show one.

## The last changes

Another reader, who ran nothing, judged what came after 1576a59, and two files that the first had not covered.

| change | verdict |
|---|---|
| The tests that changed after 1576a59 | None that 0.5.0 had is looser. The new marks are on new tests |
| An assumption that an exchange soon shows on which side of the truth a clock is | Taken out. Its proof shows only that a fix is costly, since the clock could first leave the wide proof. It would have excused preventable overshoots too. The bug stays a known issue |
| An assumption that the agent may make a mount | Kept, and narrowed to the unprivileged owner that its proof covers |
| `tests/clock/histories_test.cpp`: an idle handle may fall once for each consent that it has not met, where it could fall once in all | Looser, and accepted. The old rule was wrong, as history 500,431 shows. Each fall still needs a new epoch |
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
