# A handle that has yet to follow to a new page stands, if that page is lost too in an outage

**Found by** the soak of the audit, on drawn seed 173415978. The check was then loosened to let it pass, and the reviewer of the checks had that taken back.

**How it showed.** A page was cut while the agent hung. The agent ran for 0.1 s, and hung again. The guest was marked, its region was cut, the daemon and the agent were killed, and the new page was deleted.
Two handles gave one time for 4.7 s, with no bound, until the daemon was back, although a new agent ran. The manual says that open handles read on meanwhile. Order held.

**Likely cause.** Those handles had not yet followed to the second page. The next agent knows nothing of the first, and shows no page of its own until it has a time.

**Open.** No fix has been tried. The audit counts the case under this name.

**Test.** `test_a_handle_runs_on_after_a_second_loss_in_an_outage`, in tests/audit/test_upsets.py, plays that part of the schedule. The bug is a race, and that test has not yet been seen to show it.
