# The slowest path failed its test when the machine itself stalled

**Found by** CI: `hard/slow-path` had an "avoidable" dropout in 2 of about 90 live runs.

**Cause.** The fault is in the checker. A guest on that path enters SYNCED with 60 ns of room, which lasts about 70 ms. The checker calls a dropout within 2 s of an entry avoidable, unless something got worse.
It saw a silence only from 108 ms, took a span with no exchange for a round trip of 0, and looked at the one guest alone. In one failing run nine guests left within 0.7 s, but that guest's own 13 rounds did not show the slowing.

**Fix.** In a live run the machine also counts as having slowed if the guest's round is over 20 ms overdue and the silence is longer than the margin with which it entered, or if most guests' round trips rose. Our first fix left out the margin, and so excused a guest that entered with 200 ms and left after 30. Virtual time has no machine, and is judged as before.
No promise about a reading is touched: HOLDOVER was honest in those runs.

**Tests.** `Avoidable.NotIfARealMachineHeldUpTheRoundsForLongerThanTheMarginAtEntry` and `Avoidable.NotIfARealMachineSlowedDownForMostGuests`, in tests/sim/judge/dropouts_test.cpp. Each also plants the nearest case that must still fail.
