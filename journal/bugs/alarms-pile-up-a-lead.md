# With the reference `tai`, each alarm puts the clock another second ahead at the next marker

**Found by** the tester of the core, on the programs after 0.4.0. Release 0.4.0 itself does not show it.

**How it showed.** The host's sleep hook ran `pre` and `post`, and the guest was marked 0.1 s later. No clock stepped. The guest's clock stood 2 or 3 s ahead, and SYNCED took 4 s or more, where 3 s are promised.
A single alarm and a marker within its 200 ms gave a lead of 1 s, where docs/internals/clock-page.md allows 0.1% of the outage. With no alarm, or with the marker a second later, there was no lead. By the code, a PTP device is affected too.

**Cause.** `retie` in src/clock/page/terms.cpp moves `tied_at` a second into the future at each alarm, in case the reference has stepped back, and keeps what earlier alarms added. Only the daemon's next published time takes that back.
One run of the sleep hook raises three alarms with no time published between them.

**Fix.** The time that the daemon leaves as it lifts an alarm ties the clock afresh, with no allowance. So a run of the hook leaves 1 s, for the responder's alarm after it.
The responder cannot leave a time too, since its reference may just have been set to another timescale.

That left a second for each further alarm, on the argument that each might be a real step back. But alarms never counted steps: the daemon raises only one for all the steps in its hold-down, so two of 0.9 s were allowed too little.
Now the daemon adds up steps back that come within a second of each other, and begins a new timescale if they pass 1 s in all. So the agent allows 1 s once for alarms that follow within half a second, with no time published between them. Three alarms leave a lead of 1.1 s, where they left 3.1 s.

**Cost.** Two steps back of 0.6 s within a second now need consent, as one of 1.2 s does. A daemon of release 0.4.0 does not add them up.

**Test.** `Alarms.DoNotAddUpToALeadAtTheNextMarker` in tests/clock/page/alarms_test.cpp, and `Continuity.*` in tests/daemon/timescale_test.cpp.
