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

**Open** for alarms that the reference itself causes. Each may be a step back of 1 s. The guest sees the same things whether it was or not, if the counter may have jumped, so order needs the second each time. A daemon that stated each step could narrow that to the steps' real size. That needs a word which the region's status does not have, and has not been tried.

**Test.** `Alarms.AMarkerThatComesAsAHeldOneIsLiftedLeavesNoLead` and `Alarms.AStepBackUnderAHeldOneKeepsOrderAtAMarker`. `Alarms.DoNotAddUpWithAMarkerAfterEach` is expected to fail. Nothing slews there, so its lead is the whole 4 s.
