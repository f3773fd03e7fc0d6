# A new socket ended the standby's briefing (fixed)

**Found by** [the independent check of the standby](../reviews/standby-check.md). The folder of regions was deleted, and the guests came back on new regions. When the daemon was then killed, the standby served none of them.

**Cause.** The daemon briefs the standby in its listener's turns. When `daemon.sock` had been deleted, it made a new listener, which gets no turn until somebody calls. The standby did not call, since its old connection was still open. So it heard of no guest that came or left, until one of the two was restarted.

**Fix.** The daemon hangs up when it replaces its listener, and the standby calls again. It serves its guests meanwhile.

**Test.** `test_a_guest_that_joins_after_the_daemons_socket_was_deleted_is_served` in `tests/daemon/test_standby.py`.
