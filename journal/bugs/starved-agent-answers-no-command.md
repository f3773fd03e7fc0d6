# Beside a controller that never yields, the agent is slow to save, and to answer anybody but its owner

Found in the review of the design of 0.4.0 (design-review.md).

## How it showed

On a core that a real-time task fills, `cotime status` waits for the kernel's throttle, or for ever where that is off. So do saves, the event log, and systemd's restart of an agent that has crashed. The clock stays right.

## Cause

The rescuer lends a priority to the timing thread and the main thread, and to the rest only when those two are stuck.

## Mended for the owner's commands

Tried: lend to every thread in every rescue. Beside a loop at priority 10, the slowest `cotime status` in 3 s took 0.63, 0.96 and 0.95 s, against 0.97, 0.96 and 0.94 s before.
By reading, that is because each command gets a new thread, which inherits no loan, and because a rescue comes only when a round is late, which may take a second.

So the rescuer now sleeps on the owners' socket too. After a call it watches the CPU time of the other threads. If the call is not accepted for 40 ms, or a round has to be lifted above the controller,
it lends all of them its priority for 0.1 ms in every 2 ms, until they have been idle for 0.4 s. Slices reach a new thread, and do not put milliseconds of SQLite above the controller.

| the slowest `cotime status` in 2 s | s |
|---|---|
| before | 0.94 to 0.95, in six runs |
| slices alone | 0.34, 0.41, 0.50, 0.50, 0.51, 0.53 |
| and no slack for rounds meanwhile, since `status` waits to see one | 0.13, 0.13, 0.13, 0.14, 0.15, 0.17 |

## Open

Calls at everybody's socket do not wake the rescuer, since any user could then interrupt a controller. They, automatic saves and the event log get one slice after [each turn](rescuer-is-too-slow-for-a-short-margin.md), as `Rescue.GivesTurnsToThreadsThatHaveNoPulse` shows.
So they no longer wait for ever where the throttle is off. But the first turn can take 0.95 s to come, which is as long as the throttle takes.
Slices alone would not mend saves: the first `cotime calibration save` took 0.89 s with them and 1.13 s without, in one run each. We think that a flush needs the kernel's own threads on that core, but did not trace it.
The restart is out of the agent's reach, since systemd itself is starved.

Since [rounds have a deadline](../rescue-deadline.md), the slices begin with the second late round, and come eight times a second on a shared oscillator.

The expected failure is in tests/agent/rescue_policy_test.cpp, on scripted time, since a fast machine may serve a call in three slices. tests/agent/test_scheduling.py holds the real agent to the manual's second.
