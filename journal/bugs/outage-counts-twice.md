# After an undated marker or an alarm in an outage, the next marker puts the clock ahead by most of that outage

**Found by** the tester of the core, on the programs after 0.4.0. Release 0.4.0 itself does not show it.

**How it showed.** A guest on an own oscillator, whose agent ran, was in bounded HOLDOVER 5 s after the daemon's crash. vmclock raised a marker, and `cotime mark` came a second later. The counter neither froze nor jumped.
The clock stood 3.4 s ahead, and SYNCED took 6.7 s from the daemon's return. The promises are 3 s, and a lead of 0.1% of the outage. Without vmclock's marker, SYNCED took 0.13 s.
A daemon that was stopped for 4 s and then raised an alarm, with a marker 50 ms later, gave a lead of 2.5 s.

**Cause.** `tie_by_bound` in src/clock/page/terms.cpp does not renew the tie while the clock coasts in HOLDOVER, so it dates from the end of SYNCED. `retie` then moves `tied_at` to the present and keeps that old time.
The next marker's `reach` counts the time since then once more.

**Fix.** `retie` first carries the tie forward to the agent's last round, which is known to precede the disruption. It takes the near edge of the bound there, or the old tie aged by the rate if that is later.
The test was once deleted with the bug still open, and is back. It shows a lead of 5.05 s without the fix, and under 5 ms with it.

**Test.** `Alarms.AnUndatedMarkerInAnOutageLeavesNoLeadAtTheNext` and `Alarms.OneInAnOutageLeavesNoLeadAtTheNextMarker`, in tests/clock/page/alarms_test.cpp.
