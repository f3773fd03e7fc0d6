# Beside a controller that never yields, the agent saves nothing and answers no command

Found in the review of the design of 0.4.0 (design-review.md).

## How it showed

On a core that a real-time task fills, `cotime status` waits for the kernel's throttle, or for ever where that is off. So do saves, the event log, and systemd's restart of an agent that has crashed. The clock stays right.

## Cause

The rescuer lends a priority to the timing thread and the main thread, and to the rest only when those two are stuck.

## Open

Tried: lend to every thread in every rescue. Beside a loop at priority 10, the slowest `cotime status` in 3 s took 0.63, 0.96 and 0.95 s, against 0.97, 0.96 and 0.94 s before.
By reading, that is because each command gets a new thread, which inherits no loan, and because a rescue comes only when a round is late, which may take a second.

Untried: give the disk threads and the owners' listener a pulse each, so that the rescuer sees when they are overdue. That puts SQLite's work above the controller. The restart is out of the agent's reach, since systemd itself is starved.

The test is marked `starved-agent-answers-no-command` in tests/guest/test_scheduling.py. It used to send one command, which could come just before the throttle's turn and pass. It now sends them for 2 s, and the slowest took 0.94 or 0.95 s in six runs of six.
