# An alarm that the agent sees late in an outage puts the clock ahead at the next marker

**Found by** the third tester of the core, on the programs after 0.4.0. Release 0.4.0 shows it too.

**Promise.** SYNCED returns within 3 s. The manual excepts an undated marker before a dated one, but no alarm.

**How it showed.** The agent was killed, and the host's sleep hook ran `pre` and `post`. Nothing was suspended. A second later the daemon was killed too. The agent started 3 s after that, the guest was paused and marked with a date, and the daemon came back.
The clock stood 2.9 to 3.0 s ahead, and SYNCED took 5.8 to 6.0 s, in two runs of two. With no hook there was no lead, and SYNCED took 0.21 s.

A held alarm does in place of the outage, since the daemon publishes no time under it. A guest that resumed 3 s into a hold, and was paused again until after the lift, stood 3.1 s ahead. An agent that started 3 s into a hold, and whose region was then cut, gave 3.2 s.

**Cause.** At an alarm, `retie` in src/clock/terms.cpp ties the present value of the counter to the host's last published time. Here that time is 3 s old, and the clock has run on since. `reach` counts those 3 s again.

**Open.** No fix has been tried. [The argument for undated markers](../unseen-counters.md#a-pause-without-a-date-counts-twice) holds here too, with what the region says today. The reference may have stood still for those 3 s while the counter ran, which looks like a leap.
The daemon does know whether it stood still. To say so it needs a word that the region's status does not have.

**Test.** `Alarms.OneThatTheAgentSeesLateInAnOutageLeavesNoLeadAtTheNextMarker`, in tests/clock/alarms_test.cpp, is expected to fail.

**Perhaps the same, in the audit.** On drawn seed 613361618, run by hand, a sealed reader once stood 209 ms ahead. In one replay, the readers of one guest stood 110 ms ahead with no bound, whether sealed or not, which is 66 ms past the check's limit.
There an alarm came while the daemon hung, the agent was killed under the hold, and a dated marker followed. The lead is about one period of rounds, which fits this cause. That is by reading alone, and the replay was made before [the fix for a second alarm](second-alarm-under-a-hold-leaves-a-lead.md).

**A lost page does the same,** which 0.4.0 does not show. A guest had been marked once. Daemon and agent were down for 3 s, and the page was deleted. The agent returned, and a marked pause followed.
The clock stood 3.03 s ahead and missed the 3 s, in 2 runs of 2. It did not without the earlier marker. By the code, `started_at_marker` ties the present counter to the host's stale time, while the clock goes on from the lost one. This case has no test of its own.
