# With the reference `tai`, each alarm puts the clock another second ahead at the next marker

**Found by** the tester of the core, on the programs after 0.4.0. Release 0.4.0 itself does not show it.

**How it showed.** The host's sleep hook ran `pre` and `post`, and the guest was marked 0.1 s later. No clock stepped. The guest's clock stood 2 or 3 s ahead, and SYNCED took 4 s or more, where 3 s are promised.
A single alarm and a marker within its 200 ms gave a lead of 1 s, where docs/clock-page.md allows 0.1% of the outage. With no alarm, or with the marker a second later, there was no lead. By the code, a PTP device is affected too.

**Cause.** `retie` in src/clock/terms.cpp moves `tied_at` a second into the future at each alarm, in case the reference has stepped back, and keeps what earlier alarms added. Only the daemon's next published time takes that back.
One run of the sleep hook raises three alarms with no time published between them.

**Fix.** The time that the daemon leaves as it lifts an alarm ties the clock afresh, with no allowance. So a run of the hook leaves 1 s, for the responder's alarm after it.
Each further alarm before the daemon publishes again may be a real step back, and order needs a second for it. So the allowance has no cap. The responder cannot leave a time too, since its reference may just have been set to another timescale.

**Test.** `Alarms.DoNotAddUpToALeadAtTheNextMarker` in tests/clock/alarms_test.cpp.
