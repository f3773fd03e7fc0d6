# An alarm that the agent sees late in an outage puts the clock ahead at the next marker

**Found by** the third tester of the core, on the programs after 0.4.0. Release 0.4.0 shows it too.

**Promise.** SYNCED returns within 3 s. The manual excepts an undated marker before a dated one, but no alarm.

**How it showed.** The agent was killed, and the host's sleep hook ran `pre` and `post`. Nothing was suspended. A second later the daemon was killed too. The agent started 3 s after that, the guest was paused and marked with a date, and the daemon came back.
The clock stood 2.9 to 3.0 s ahead, and SYNCED took 5.8 to 6.0 s, in two runs of two. With no hook there was no lead, and SYNCED took 0.21 s.

A held alarm does in place of the outage, since the daemon publishes no time under it. A guest that resumed 3 s into a hold, and was paused again until after the lift, stood 3.1 s ahead. An agent that started 3 s into a hold, and whose region was then cut, gave 3.2 s.

**Cause.** At an alarm, `retie` in src/clock/page/terms.cpp ties the present value of the counter to the host's last published time. Here that time is 3 s old, and the clock has run on since. `reach` counts those 3 s again.

No fix in the guest alone can keep order. [The argument for undated markers](../unseen-counters.md#a-pause-without-a-date-counts-twice) holds here too. The reference may have stood still for those 3 s while the counter ran, which looks like a leap.
Applications may then have read on for 3 s with no agent, before the counter was set back under the marker. The page, the region and the date are the same in both histories, and order in this one needs the lead.

**Fixed where a daemon watched the alarm.** The daemon gives an account of the reference: its time at each look, and how far it has fallen behind the TSC. The agent gets about the tie that it would have had if it had seen the alarm at once.
Readers do not look at the account, so a library of 0.4.0 stands where ours does. It is in `HostInfo`, which a daemon of 0.4.0 overwrites with zeros, so no change of release leaves it stale.

These runs are of the real programs, one or two each. The steps are those of a preloaded stand-in for `CLOCK_TAI`. The counter was set back 60 s under the marker. Order held in every run, and a library of 0.4.0 read the same to the nanosecond.

| case | lead before | SYNCED before | lead now | SYNCED now |
|---|---|---|---|---|
| The hook, then 3 s with neither program, on `raw` | 3.0 s | 6.0 s | 26 ms | 0.19 s |
| The same on `tai` | 3.0 s | 6.0 s | 55 ms | 0.20 s |
| A step back of 0.4 s in place of the hook | 3.4 s | 6.9 s | 0.46 s | 0.93 s |
| The agent starts 3 s into a hold, on `raw` | 3.1 s | 6.2 s | none | 0.12 s |
| The same on `tai` | 4.1 s | 8.2 s | 1.0 s | 2.0 s |
| The first case, with the daemon or the agent of 0.4.0, or a change to its daemon after the alarm | | | 3.0 s | 6.0 to 6.1 s |

In 120,000 drawn histories with setbacks, none lost order that kept it without the account. They do find a rule that lacks a part:

| left out | of 20,000 histories, newly out of order |
|---|---|
| The setbacks' lengths | 28 |
| That the alarm is over, and a time has been published since | 92 |
| The second off the account's time, on `tai` | 666 |
| The 2% | 3 |

| other option | why not |
|---|---|
| A word in the host status | It is full, and a daemon of 0.4.0 would serve beside a stale one |
| The account names the alarms that it covers | A step comes before its alarm, so a look between the two books it to the wrong one. Published times have no such race |
| The daemon publishes its time under a hold | Readers are lifted by that time, and the two releases' libraries not alike |
| On `tai`, the account's time ties the counter a second ahead, as an alarm's allowance does | Tried. 8 histories of 60,000 lost order, which led to [another bug](step-back-and-two-markers-lose-order.md) |

**Cost.** The lead also covered, by chance, a counter that leapt with no marker while the agent was down, or a reference that stepped back after the daemon had died. Those now lose order among handles as they do [with no alarm](../../docs/internals/clock-page.md#limits).

**Open** in these cases:

- No daemon of this release ran from the agent's last round to the end of the alarm. Nobody then knows what the reference did.
- The alarm began a new timescale, so the account does not reach back. A tester of the core restarted the daemon under another identity and killed it, and the agent returned 2 s later. After a marker, 3 guests of 3 stood 2.1 s ahead, and waited for `cotime new-epoch`.
- The agent saw an alarm, and stopped before the daemon published again. The end of a hold, or a second alarm, is then the one that it sees late. `passed_by_account` starts from the last published time that the agent saw, and an alarm leaves none.
  A tester of the core killed or stopped the agent under the sleep hook's hold, and later kept the daemon down for 3 s. The clock stood 2.95 s ahead at a marker, and SYNCED took 5.9 s. With the agent killed before the hold or after it, that took 0.2 s. No fix has been tried.
- The host really slept. The daemon cannot see what that did to a VM's TSC.
- The reference is steered, or the clock had no bound, and the agent was down for long. The alarm may have been for a new rate, so the lead is 2% of that time, if that is less than the outage.

**Test.** tests/clock/page/account_test.cpp and tests/clock/page/test_late_alarms.py. `Terms.KeepOrderThroughSetbacks*` and `Histories.WithAlarmsAndDatedMarkersAllHandlesOfAnEpochAreInOrder` draw the account.
`Alarms.OneThatTheAgentSeesLateInAnOutageLeavesNoLeadAtTheNextMarker`, which has none, `Account.LeavesNoLeadHoweverLongTheAgentWasDown` and `Account.LeavesNoLeadIfTheAgentStoppedUnderAHold` are expected to fail. `Alarms.OneAfterTheReferenceStoodStillKeepsOrderAtAMarker` is the other history.

**Perhaps the same, in the audit.** On drawn seed 613361618, run by hand, a sealed reader once stood 209 ms ahead. In one replay, the readers of one guest stood 110 ms ahead with no bound, whether sealed or not, which is 66 ms past the check's limit.
There an alarm came while the daemon hung, the agent was killed under the hold, and a dated marker followed. The lead is about one period of rounds, which fits this cause. That is by reading alone, and the replay was made before the account and [the fix for a second alarm](second-alarm-under-a-hold-leaves-a-lead.md).

[A lost page did the same](lost-page-leaves-a-lead.md), which is fixed.

**Closed by the ceiling.** A marker now holds the clock at the [ceiling](../ceiling.md), or a quantum above its date. No tie is kept, so nothing can age into a lead. What is said above describes the page before it, and the tests that remain no longer have a mark.
