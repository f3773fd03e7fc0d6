# The independent check wanted a handle on a cut page to count a marker

**Found by** a full run of CI, in `test_a_handle_runs_on_after_a_second_loss_in_an_outage`. **Fixed** in the checker.

**How it showed.** `disruptions_rise` failed at the marker in one run of six, and as often with the programs of 0.8.0.

**Cause.** That test cuts the page at 2.3 s, and keeps the agent from replacing it until 4.4 s. The marker comes at 3.25 s. Each handle has by then left for a private epoch, with no bound. As the manual says, its count rises as it leaves and again as it comes back, and several disruptions may count as one.
The checker wanted a rise within 1 s of the marker. The readings of a run that passed had the same two rises as those of one that failed. A rise is dated between two readings, so by the code a run passed whenever some thread had slept from before 4.26 s until after the new page.

**Fix.** If the page was cut before the marker, the rise is due when the agent has had its time to mend that page. Every other marker keeps its 1 s. The test's faults and times are unchanged.

**Test.** `test_only_a_page_that_is_already_cut_may_put_off_the_count_of_a_marker`, in tests/audit/test_excuses.py, plants a rise on each side of both limits.

**A second reading** accepted this. It found that a region which is cut before a marker gives the same false breach, in 3 runs of 8 of a scenario that the tests do not have. That case is not mended.
