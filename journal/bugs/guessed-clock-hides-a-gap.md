# The time outside SYNCED left out a gap if the clock began again at an old time

**Found by** the tester of the fixes to the clock and the operator's tools.

**Promise.** `cotime_guest_outside_synced_seconds_total` is the time spent outside SYNCED.

**How it showed.** A guest had been marked once, and was SYNCED again. Agent and daemon were killed, and the page and `PATH.last` were deleted. The agent returned 3 s later, and then the daemon.
The time outside SYNCED rose by 0.53 s. With no earlier marker, with `PATH.last`, or with the daemon running, it rose by over 2 s, which was right.

**Cause.** A region that has a marker lets the new clock start at once, from the host's last word. The agent [bridged the gap](lost-page-books-the-uptime.md) up to that time, which was 3 s old.

**Fix.** If the clock is set with no exchange, whatever the counter has seen beyond its time is booked once an exchange shows that the counter did not leap. Any long round is treated so already.
The dropout is still dated by that first guess, as `lost_page`. So it may begin early, by up to the margin that was left.

**Option that lost.** Bridging only at the first exchange. The dropout would go uncounted through a whole outage of the daemon.

**Test.** `StatisticsTest.BooksTheGapOfALostPageThoughTheNewClockStartsBehindOrTheCounterHasLeapt`. On the programs, the same steps now give 2.59 s.
