# A page that is lost in an outage puts the clock ahead at the next marker

**Found by** a tester of the core, on the programs after 0.4.0. Release 0.4.0 itself does not show it.

**Promise.** SYNCED returns within 3 s.

**How it showed.** A guest had been marked once. Daemon and agent were down for 3 s, and the page was deleted. The agent returned, and a marked pause followed.
The clock stood 3.03 s ahead and missed the 3 s, in 2 runs of 2. It did not without the earlier marker.

**Cause.** `started_at_marker` ties the present counter to the host's stale time, while the clock goes on from the lost one. `reach` then counted the outage a second time.

**Fix.** If the region is the same and shows no disruption since the lost clock's last entry, the new clock takes that clock's tie, as a round of its agent would have left it. That is `inherit_tie` in src/clock/page/terms.cpp.
The lead is now what it would have been with no loss, give or take 100 ms. On the programs this case left none in 2 runs of 2, and 3.03 s without the fix. After an unseen alarm it [remains](late-seen-alarm-leaves-a-lead.md), as it does [after an undated marker](undated-pause-becomes-a-lead.md).

| other option | why not |
|---|---|
| Leave the tie at its old value of the counter | The rate is lost with the page. An error of 50 ppm in the new one would move the tie by 180 ms for each hour of its age |
| Carry it to the present | The clock would no longer stand past the agent's last round, and would [lose order after a long drift](marker-after-long-drift-loses-order.md). So such a tie keeps an age of 10 s |

**Test.** `LostPage.*` in tests/clock/page/alarms_test.cpp.
