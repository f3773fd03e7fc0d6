# A marker just after the host's sleep hook puts the clock ahead by as long as the alarm was held

**Found by** the tester of the core, on the programs after 0.4.0. Release 0.4.0 itself does not show it.

**How it showed.** On default settings, the host's sleep hook ran `pre`, and `post` 3 s later. The guest was marked 0.1 s after that. Its clock stood 3.11 s ahead, and SYNCED took 6.2 s, in three runs of three. The promise is 3 s.
With the marker a second after the hook there was no lead, and SYNCED took 0.09 s. A host is awake for some seconds between the two hooks of a real suspend, and the lead is that time.

**Cause.** When the alarm is lifted, `retie` in src/clock/page/terms.cpp moves `tied_at` to the present, and takes the tie's time back to the host's last time before the alarm, in case the reference stood still.
If a marker comes before the daemon publishes its time again, which takes 200 ms or more, `reach` counts the whole hold as time that the counter may have run since.

**Fix.** The daemon leaves the reference's time in the region when it lifts the alarm, and the clock is tied to that.

**Test.** `Alarms.OneThatWasHeldLeavesNoLeadAtTheNextMarker` in tests/clock/page/alarms_test.cpp.
