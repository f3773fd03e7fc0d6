# `audit` says good for a reading that followed a lost page

**Found by** [the tester of the audit](audit-held-against-readings.md). **Open.**

**How it shows.** The clock page or the region is lost, and the agent is soon SYNCED on a new one. An application that was idle meanwhile gets one HOLDOVER reading when it next looks. `cotime audit` calls that moment good.
It says the same of all the time in which an application cannot follow, as with the library of 0.5.0 after an upgrade. Each reading's own status is true.

**Cause.** The record is of the clock that the agent publishes. Nothing tells the agent which handles are still on the old page.

**Options, none of them built.** Members could note in the ceiling when they follow, but observers may write nothing. The reading that follows could be SYNCED, but an application that looks only at the status would then miss the change of epoch.
All time after a loss could be unknown until the next boot, which would throw away months of true answers.

**Test.** `test_the_reading_in_which_an_idle_application_follows_a_lost_page_is_not_called_good`, in tests/events/test_audit.py, is expected to fail.
