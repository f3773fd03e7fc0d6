# After a lost page and another timescale, old trouble pages for good

**Found by** the tester of the clients and connectors.

**Promise.** `CotimeGuestDroppedOut` and `CotimeGuestFoundWrong` fire for what happened in the last 5 minutes. The two `cotime_guest_since_*` ages that they read count from the end of the trouble.

**How it showed.** The host's reference went from `tai` to `raw`, as the runbook advises. The agent was stopped, and its page and `PATH.last` were deleted. Its successor was SYNCED at once.
6 s later both ages were still 0, which is what keeps both alerts firing. The log gave the dropout of 2 s a length of 0 ns. With `PATH.last` left in place, or with `cotime new-epoch` alone, all was right.

**Cause.** The new agent goes on from the region's report, whose dates are on the old timescale. `Statistics::count_round` carries them to a new epoch only if the clock was set before.
They stay decades ahead, and `add_ages` takes a date in the future for the present.

**Fix.** An agent that sets its clock on another timescale than that of the report it inherits moves the dates, as if that report were of just now. With the page lost, nothing shows how long ago it really was, so the alerts last their full 5 minutes.

**Test.** `test_old_trouble_ages_after_a_lost_page_on_a_timescale_that_is_behind`, in tests/monitor/test_counts_and_panels.py.
