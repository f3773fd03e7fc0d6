# Finishing an upgrade from 0.5.0 is booked as a lost page

**Found by** the tester of the operator's tools.

**How it showed.** With no application running, the host counted one `lost_page` dropout of under 2 s. Any cause but `marker` pages, and the doctor advises against clean-up jobs.

**Cause.** The new agent ends the earlier page and inherits no model from it. Its statistics find a report that was SYNCED and no clock, which is just what a lost page leaves.

**Open.** No fix has been tried. The dropout is real, so it needs a planned cause. A new one would be unknown to earlier daemons and alert rules, and `marker` would name something that did not happen.

**Test.** `test_an_upgrade_is_not_booked_as_a_lost_page`, in tests/packaging/test_mixed_consent.py, is expected to fail.
