# A page that is lost while no agent runs is logged as a reboot

**Found by** the tester of the clients.

**The promise.** The agent and the host's log count every dropout, the one reading at a lost page included (docs/reference/promises.md). `guest_rebooted` means that the guest booted again (docs/reference/cli.md).

**How it showed.** A guest had had one dropout. Its agent was killed, its page was deleted, and the agent was started 2 s later. An application lost one reading, at which it followed.
The host logged `guest_rebooted` for 2.3 s, the guest's count of dropouts went from 1 to 0, and `cotime_guest_boot_id` changed. A page that is cut short gives the same line. Without the loss, nothing was logged and the count stayed.

**Cause.** `earlier_report` and `earlier_counts` take a page that is not set for a fresh boot (src/agent/timing_loop.cpp). But the page that follows a lost one starts unset too, though `PageOwner::take` knows that this boot had a time.

**Fix.** A new agent goes on from the region's report if this boot has had another page, and the last agent's lock is still beside the page. It counts the loss as a dropout: `lost_page`, or `agent_down` if the margin had run out.

The boot alone was tried first. But a guest that is a process shares its host's boot, so its own restart with an empty folder then hid seconds without a clock.

**Tests.** `test_a_page_that_is_lost_while_no_agent_runs_is_no_reboot` and `test_the_counts_outlast_a_page_that_is_lost_with_no_agent`, in tests/tools/cli/test_gaps_in_the_record.py.
