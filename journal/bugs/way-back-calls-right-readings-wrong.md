# Going back to 0.4.0 and upgrading again calls right readings wrong

**Found by** the fixer of [lost pages](lost-page-hides-a-wrong-stretch.md), on the programs, from an earlier lead.

**How it showed.** In an outage a guest's region was cut short, which put its last bound in question. The guest went back to 0.4.0's agent, and was SYNCED again once the daemon had returned.
The next upgrade logged `found_wrong`, which is a critical alert. The counter had never moved. A page that was lost with no agent had the same effect as 0.4.0's agent.

**Cause.** An agent that found a question which had missed some changes gave it up, and reported it if its stamps had been taken back.

**Fix.** A question that cannot be decided is dropped in silence. `PATH.last` now shows whether 0.4.0's agent has written to it, and all that lies beside the entry is then cleared.

**Cost.** If the stretch was wrong, [it goes unreported](lost-page-hides-a-wrong-stretch.md). Its stamps stay unbounded.

**Tests.** `test_the_way_back_and_an_upgrade_call_no_right_reading_wrong`, in tests/packaging/test_mixed_consent.py, and `test_a_lost_region_and_then_a_lost_page_call_no_right_reading_wrong`, in tests/clock/page/test_questioned_bounds.py.
