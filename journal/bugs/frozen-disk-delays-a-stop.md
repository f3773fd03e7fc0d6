# A frozen disk makes the restart of a hung daemon, and `systemctl restart`, take 9 s

Found by the tester of the disks, on the fix of [frozen-disk-hides-a-crash-from-systemd](frozen-disk-hides-a-crash-from-systemd.md).

## How it showed

In an emulated VM, each program had a write waiting on a frozen /var. These are the times until the unit was active again.

| | thawed | frozen |
|---|---|---|
| the daemon is killed | 0.3 s | 0.5 s |
| the daemon hangs (`SIGSTOP`) | 1.2 s | 9.4 s |
| the agent hangs | 1.4 s | 1.6 s |
| `systemctl restart` of either, as at an upgrade | 0.4 s | 8.6 to 9.9 s |

docs/rollout.md promises SYNCED within 3 s of a hang, and an upgrade with no dropout. No time is served meanwhile.

## Cause

systemd 252 takes `MAINPID=` only from a unit that is starting, running or reloading. When systemd itself sent the signal, the unit is stopping by the time the herald speaks. So it waits for the old process through four states, for `TimeoutStopSec` in each. The agent's own watchdog kills it from inside the unit, which is why a hung agent is not affected.

## Fix, for a hang

The daemon's herald hears its signs of life too. After three quarters of `WatchdogSec` in silence it holds systemd's watchdog off, and at the whole it kills the daemon, while the unit still counts as running. systemd's watchdog remains for a herald that is held up as well, and then acts up to 0.75 s later.

## Open

A stop needs the herald to be the main process before it begins, or an `ExecStop=` that waits for the herald with a much shorter `TimeoutStopSec=`.

**Tried, and undone.** A second unit was `PartOf=` the program's and ordered after it, so systemd stopped it first. Its `ExecStop=` ended the program while the herald was still heard, and the herald held the daemon's watchdog off for 2 s.
Beside a frozen disk, `systemctl restart` then took 1.6 to 1.7 s. On a sound one it cost 15 ms, with the program found through its control group. Asking `systemctl` for it cost 100 ms.

But in an emulated VM that runs in real time, the agent was often running again after `systemctl stop`. A test in tests/packaging/test_vcpus.py showed it. The cause was not traced.
One trace has the herald's `WATCHDOG=trigger` in a healthy stop, since systemd took over 0.2 s to reap the program. The guess is that one which comes after the stop has ended starts the unit again.

A short `TimeoutStopSec=` was weighed. A healthy program on a busy machine would be killed for a late extension.

The test is marked `frozen-disk-delays-a-stop` in tests/packaging/test_unit_bugs.py.
