# The guest's sleep hook leaves readers their bound if region, agent and daemon are all gone

**Found by** the tester of the operator's tools, by reading.

**How it showed.** Agent and daemon were killed, and the region of a process guest was deleted. `cotime-guest --sleep-hook pre` exited 3, which systemd ignores, and an open handle still had a bound of 138 ns.

**Cause.** With no agent to ask, the hook marked the file at the region's path. Readers had the deleted one.

**Fix.** It goes the way of `cotime mark` and the host's hook, which find earlier files through the processes that map them. That needs root, as systemd's hooks are. Another user's fails and says so.

**Test.** `test_the_guests_sleep_hook_reaches_a_region_that_only_readers_still_have`, in tests/common/config/test_mistakes.py.
