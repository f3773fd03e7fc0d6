# A page that is lost while no agent runs is logged as a reboot

**Found by** the tester of the clients.

**The promise.** The agent and the host's log count every dropout, the one reading at a lost page included (docs/promises.md). `guest_rebooted` means that the guest booted again (docs/cli.md).

**How it showed.** A guest had had one dropout. Its agent was killed, its page was deleted, and the agent was started 2 s later. An application lost one reading, at which it followed.
The host logged `guest_rebooted` for 2.3 s, the guest's count of dropouts went from 1 to 0, and `cotime_guest_boot_id` changed. A page that is cut short gives the same line. Without the loss, nothing was logged and the count stayed.

**Cause.** `earlier_report` and `earlier_counts` take a page that is not set for a fresh boot (src/guest/timing_loop.cpp). But the page that follows a lost one starts unset too, though `PageOwner::take` knows that this boot had a time.

**Suggested fix.** Go on from the region's report if the region's claim names this boot, and count a dropout with the cause `lost_page`.

**Open.** The test is `test_a_page_that_is_lost_while_no_agent_runs_is_no_reboot`, in tests/cli/test_gaps_in_the_record.py.
