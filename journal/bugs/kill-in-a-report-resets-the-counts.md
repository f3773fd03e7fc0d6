# An agent that is killed while it writes its report loses the guest's counts

**Found by** the tester of the clients and connectors.

**How it showed.** An agent was stopped and continued until a stop fell inside the writing of its report, which took 4,105 aimed tries. It was then killed and started again. `cotime_guest_dropouts_total` went from 1 to 0, and `cotime_guest_boot_id` changed. The host logged a dropout of 1.00 s as `guest_rebooted`, though the guest had not booted and was SYNCED. A kill at another moment kept everything.

**Cause.** The region holds one copy of the report, which each round writes over in place. The next agent takes its counts from there alone (`earlier_report`), and a torn one reads as none.

**Fix.** A torn report has each word from one of two rounds in a row, so its counts are still good. The next agent takes them if the report names the boot that the clock page has noted. The synchronizer still takes nothing from a torn one.
A second copy in the page was tried first, and did not fit: the agent's area had 256 bytes left, and the report has 768.

**Test.** `test_the_counts_outlast_an_agent_that_dies_while_it_writes_its_report`, in tests/monitor/test_counts_and_panels.py. It tears the report as such a death does.
