# A crash lost the last dropouts of UTC from the log, and a step hid one

**Found by** the testers of the time sources and of the clients.

**How it showed.** Of five kills 0.6 s apart, `events --utc` listed one to three. And after a step of 120 s, no period within that dropout listed it.

**Cause.** Each daemon counted from 1 under a new id, so no gap showed. A dropout was dated wholly by the clock before the step.

**Fix.** The count outlasts the daemon, and the log is keyed by the daemon that began it. The line also has its end by the new clock, and is listed for both sides.

**Tests.** `test_each_outage_of_utc_is_logged_once_and_apart_from_the_guests` and `HostHistoryTest.ADropoutWithAStepInItIsListedOnBothSides`.
