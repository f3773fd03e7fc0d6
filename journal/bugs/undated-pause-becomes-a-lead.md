# After an undated marker in an outage, a dated one puts the clock ahead

**Found by** the tester of the core, on the programs of 0.4.0.

**How it showed.** With the daemon down, the counter ran on through a pause of 5 s under an undated marker. A dated marker then put the clock 5.04 s ahead, and SYNCED took 10.1 s. The same comes of any time for which the agent was silent before the undated marker.

The seventh tester of the core found that a held alarm does in place of the outage. Under the host's sleep hook `cotime mark` gives no date, and exits 1. A guest was paused there for 2 s and marked, and was paused again just as the hook ended, with a dated marker.
It stood 2.1 s ahead, and SYNCED took 4.1 to 4.2 s, in two runs of two. With no marker under the hold, or a second between the hook and the next pause, there was no lead.
[The daemon's account](late-seen-alarm-leaves-a-lead.md) has since taken that lead away, in five runs of five. It remains with a daemon of 0.4.0. And if the counter also leapt 2 s in the first pause, the clock stood 4.0 s ahead: the leap and the pause.

**Cause.** That time may have been a leap, so the tie cannot count it.

**Open.** No fix keeps order: [unseen-counters.md](../unseen-counters.md) has the proof. Capping the lead at 100 ms would set the clock back by the leap, where there was one.

**Test.** `Leads.DoNotCountAPauseUnderAnUndatedMarker`, in tests/servo/sync/leads_test.cpp, is expected to fail.

**Closed by the ceiling.** A marker now holds the clock at the [ceiling](../ceiling.md), or a quantum above its date. No tie is kept, so nothing can age into a lead. What is said above describes the page before it, and the tests that remain no longer have a mark.
