# Finishing an upgrade from 0.5.0 is booked as a lost page

**Found by** the tester of the operator's tools.

**How it showed.** With no application running, the host counted one `lost_page` dropout of under 2 s. Any cause but `marker` pages, and the doctor advises against clean-up jobs.

**Cause.** The new agent ends the earlier page and inherits no model from it. Its statistics find a report that was SYNCED and no clock, which is just what a lost page leaves.

**Fix.** If the inherited report is of 0.5.0's agent, the cause is `marker`, which the manual now gives that meaning too. A new cause would be unknown to earlier daemons and alert rules, and so page all the same.
As after any marker, a guest that is not back within 3 s gets a second cause. If the old agent's margin had already run out, it is still `agent_down`.

**Test.** `test_an_upgrade_is_a_planned_dropout`, in tests/packaging/test_mixed_consent.py.
