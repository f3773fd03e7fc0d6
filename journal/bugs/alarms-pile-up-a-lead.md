# With the reference `tai`, each alarm puts the clock another second ahead at the next marker

**Found by** the tester of the core, on the programs after 0.4.0. Release 0.4.0 itself does not show it.

**How it showed.** The host's sleep hook ran `pre` and `post`, and the guest was marked 0.1 s later. No clock stepped. The guest's clock stood 2 or 3 s ahead, and SYNCED took 4 s or more, where 3 s are promised.
A single alarm and a marker within its 200 ms gave a lead of 1 s, where docs/clock-page.md allows 0.1% of the outage. With no alarm, or with the marker a second later, there was no lead. By the code, a PTP device is affected too.

**Cause.** `retie` in src/clock/terms.cpp moves `tied_at` a second into the future at each alarm, in case the reference has stepped back, and keeps what earlier alarms added. Only the daemon's next published time takes that back.
One run of the sleep hook raises three alarms with no time published between them.

**Open.** A reference that steps back by over a second in all begins a new timescale only if one step is that long, so the allowance cannot simply be capped.
The daemon could keep the reference's time with each alarm that it raises or lifts, which would tie the clock with no allowance.

**Test.** `Alarms.DoNotAddUpToALeadAtTheNextMarker` in tests/clock/alarms_test.cpp.
