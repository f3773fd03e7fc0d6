# A crashed daemon with a thread on a core that a real-time task fills is slow to end

Found in the review of the design of 0.4.0 (design-review.md).

## How it showed

A daemon was pinned to a core, a task of priority 10 began to spin there, and the daemon was killed. It had not ended 0.4 s later. It keeps its lock until it has, so its restart is late and its guests may hold over.

## Cause

A killed thread has to run to end. The daemon moves a starved responder to another core after 200 ms, but a dead daemon moves nothing.

## Open

Untried: a successor that finds the lock held by a dying process could move that process's threads to its own core. Under systemd no successor is started that early, so it would take a second process that watches the daemon.

The test is marked `crashed-daemon-waits-for-a-filled-core` in tests/guest/test_scheduling.py.
