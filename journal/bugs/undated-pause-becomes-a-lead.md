# After an undated marker in an outage, a dated one puts the clock ahead

**Found by** the tester of the core, on the programs of 0.4.0.

**How it showed.** With the daemon down, the counter ran on through a pause of 5 s under an undated marker. A dated marker then put the clock 5.04 s ahead, and SYNCED took 10.1 s. The same comes of any time for which the agent was silent before the undated marker.

**Cause.** That time may have been a leap, so the tie cannot count it.

**Open.** No fix keeps order: [unseen-counters.md](../unseen-counters.md) has the proof. Capping the lead at 100 ms would set the clock back by the leap, where there was one.

**Test.** `Leads.DoNotCountAPauseUnderAnUndatedMarker`, in tests/sync/leads_test.cpp, is expected to fail.
