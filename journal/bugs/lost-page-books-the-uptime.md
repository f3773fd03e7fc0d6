# A page that is lost with no agent books the whole uptime as time outside SYNCED

**Found by** the tester of the clients and connectors.

**Promise.** `cotime_guest_outside_synced_seconds_total` is the time spent outside SYNCED. Counts outlast the agent, and start again only with another `cotime_guest_boot_id`.

**How it showed.** A guest had had two marked dropouts. Its agent was killed, its page was deleted or cut short, and a new agent was SYNCED within a second.
The time outside SYNCED went from 0.34 s to 30,700 s, in 6 runs of 6. `cotime_guest_disruptions_total` fell from 2 to 1 under the same boot id. With the page kept, or with no earlier dropout, the time was right.

**Cause.** The new agent [goes on from the region's report](lost-page-is-logged-as-a-reboot.md), but its page has no model yet. `Statistics::time_passed` measures the first round from that model's anchor, which is 0.
The count of disruptions is copied from the new page.

**Fix.** No time is counted while the clock is unset. Once it is set, one function bridges the gap from the inherited report, whether that was SYNCED or not. It books nothing across two timescales, where it had booked 1.8 billion seconds.
The count of disruptions goes on from the inherited one.

**Test.** `test_a_page_lost_with_no_agent_does_not_book_the_uptime`, in tests/monitor/test_counts_and_panels.py.
