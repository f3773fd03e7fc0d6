# A revert to a snapshot overwrote an unplanned dropout

**Found by** the tester of the operator's tools.

**How it showed.** A VM that had dropped out was reverted. Its line became a planned `marker`, which also covered the good time since the snapshot.

**Cause.** The reverted agent gives the same number to another dropout, and dates it from the snapshot. The host lets an agent's account replace an open line, as it must after a long pause.

**Fix.** The record tells the two apart: only after a revert does it have SYNCED time inside the marker's span. The earlier line then stays, and the marker is listed from its end.
Keeping every unplanned line lost, since a save that outlasts the margin would page.

**Tests.** `RevertTest`, in tests/storage/events/watch_test.cpp.
