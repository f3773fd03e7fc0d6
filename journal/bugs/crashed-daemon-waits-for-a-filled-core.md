# A crashed daemon with a thread on a core that a real-time task fills was slow to end

Found in the review of the design of 0.4.0 (design-review.md).

## How it showed

A daemon was pinned to a core, a task of priority 10 began to spin there, and the daemon was killed. It had not ended 0.4 s later. It keeps its lock until it has, so its restart is late and its guests may hold over.

## Cause

A killed thread has to run to end. The daemon moves a starved responder to another core after 200 ms, but a dead daemon moves nothing.

## Fix

The daemon has a second process, `cotime-mover`. The kernel wakes it when the daemon's main thread has ended, and it moves the threads that are left to its own core. It holds no descriptor and uses no CPU until then.
A successor could do the same, but systemd starts none until the daemon has ended. If real-time tasks fill every core that the daemon may use, no successor could run either.

The test is `test_a_daemon_that_crashes_under_a_task_that_never_yields_ends_within_the_guests_margin`, in tests/agent/test_scheduling.py.
