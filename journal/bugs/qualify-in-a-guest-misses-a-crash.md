# `cotime qualify` in a guest passed though the daemon crashed during the watch

**Found by** the tester of the operator's tools.

**How it showed.** The daemon was killed and started 50 ms later. The guest stayed SYNCED, and the tool passed in 3 of 3 runs. On the host it failed, as the manual says.

**Cause.** In a guest it knew the daemon only by whether that was serving, which a quick restart does not change.

**Fix.** The agent's status gives the serial of the daemon's last write. Each daemon counts from 0, so the tool takes a fall for a loss. It also compares the agent's process id, as it does its id on the host.

**Test.** `test_so_does_a_daemon_that_is_back_at_once_when_the_tool_runs_in_the_guest` in tests/tools/qualify/test_verdicts.py.
