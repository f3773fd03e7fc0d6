# A marker after over 100 ms of drift puts a new handle below an old one

**Found by** a reviewer of [the cap on a marker's lead](marker-throws-the-clock-ahead-by-its-bound.md). Release 0.4.0 does not show it.

**How it shows.** In an outage of hours, the clock drifts over 100 ms ahead, within its honest bound. At a dated marker a new handle reads below what another has read. Each handle keeps its own order.

**Cause.** A marker allows for 100 ms of drift at most.

**Open.** A clock that has drifted by its whole bound looks just like one that has not, if the counter may have jumped. Order in the first needs the whole bound as a lead in both, and SYNCED then takes twice the bound. So beyond a bound of 1.5 s, order among handles and the 3 s cannot both hold.
Release 0.4.0 chose order, and a guest that was saved for a day stood minutes ahead. A cap between 100 ms and 1 s would narrow this bug, and has not been tried.

**Test.** `Alarms.AMarkerKeepsOrderAmongHandlesAfterAnyDriftWithinTheBound`, in tests/clock/alarms_test.cpp, is expected to fail.
