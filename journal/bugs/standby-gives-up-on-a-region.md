# A standby that once failed to map a region never tried again

**Found by** the tester of crowds, who limited its address space for a second.

**How it showed.** It logged nothing, and stayed `incomplete`. The guest dropped out at the daemon's death, and `status` then called the same standby `ready`.

**Cause.** The failure was taken for a region that had been cut short, and dropped. The daemon tells of each guest once.

**Fix.** The standby keeps the descriptor, logs the reason, and tries again at each poll, with or without a daemon. To hang up and be briefed again would have let one bad region keep all later news from it. The state now [goes by the lists](unbriefed-standby-says-ready.md).

**Test.** `test_a_region_that_could_not_be_mapped_is_logged_shown_and_tried_again` in tests/daemon/test_standby.py.
