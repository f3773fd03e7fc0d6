# With the reference `tai`, alarms still add up if a marker follows each

**Found by** the second tester of the clock's fixes, on the programs after 0.4.0. Release 0.4.0 itself does not show it.

**How it showed.** Daemon and agent ran throughout, and no clock or counter stepped. The host's sleep hook ran `pre` and `post` every 0.3 to 0.4 s, and the guest was marked after each. The promise is SYNCED within 3 s.

| four or six alarms | runs | the most ahead | the slowest SYNCED | runs over 3 s |
|---|---|---|---|---|
| Each with a marker | 24 | 1.9 s | 3.8 s | 5 |
| With no marker | 4 | 0 | 0.31 s | 0 |
| Each with a marker, on 0.4.0 | 6 | 0 | 0.29 s | 0 |

**Cause,** from reading the code. [The allowance](alarms-pile-up-a-lead.md) of 1 s is shared only by alarms with no time published between them. A marker turns it into a lead of the clock, and the next alarm allows another second before that has been slewed away.

A trace of the agent's terms showed more. The daemon lifts the hook's alarm with a time that takes the allowance back. But the marker came within the same round of the agent, so readers judged it by the terms from under the hold.

**Fixed for the sleep hook.** The daemon now also leaves its time at the look at which it sees the resume, usually 50 ms before it lifts the alarm. The agent takes the allowance back then. In 10 runs of the same script the clock was never ahead, and SYNCED took 0.29 s at most. An agent that misses those 50 ms still keeps the second.

| other option | why not |
|---|---|
| A flag in the signal says that the reference did not step, and readers drop the allowance | A loaded library of 0.4.0 would stand 1 s above the others |
| The allowance shrinks by the lead that the clock already has | It loses order if the reference really steps |

**Open** for alarms that the reference itself causes. Each may be a step back of 1 s. The guest sees the same things whether it was or not, if the counter may have jumped, so order needs the second each time.
On the real programs, four steps back of 1 ms, each with a marker, leave a lead of 1.8 s, and SYNCED takes 3.6 s.

**Tried: the steps' real size.** The daemon's [account](late-seen-alarm-leaves-a-lead.md) states each step, so the agent could allow for that and not for the second. This ran on the page's rules, with a daemon that states each step the moment it happens.
The lead is that of the same four steps. The histories are those of `Terms.KeepOrderThroughSetbacks`, with no other faults.

| the agent allows for | lead | of 20,000 histories, newly out of order |
|---|---|---|
| 1 s, as it does | 1.98 s | 0 |
| The stated steps | 4 ms | 91 |
| The same, and each step in the hold-down raises an alarm of its own | | 37 |
| The stated steps and 100 ms | 105 ms | 49 |
| Both | | 26 |

So it ends the lead and loses order, and we keep order. The daemon can state only the past. The second also covers a step that comes later in the hold-down, after the agent has stopped.
Readers could add that step themselves, but a loaded library of 0.4.0 would then stand below them.

**Test.** `Alarms.AMarkerThatComesAsAHeldOneIsLiftedLeavesNoLead` and `Alarms.AStepBackUnderAHeldOneKeepsOrderAtAMarker`. `Alarms.DoNotAddUpWithAMarkerAfterEach` is expected to fail. Nothing slews there, so its lead is the whole 4 s.
`Account.LeavesTheAllowanceForALaterStepInTheDaemonsHoldDown` is the history that needs the second.

**Closed by the ceiling.** A marker now holds the clock at the [ceiling](../ceiling.md), or a quantum above its date. No tie is kept, so nothing can age into a lead. What is said above describes the page before it, and the tests that remain no longer have a mark.
