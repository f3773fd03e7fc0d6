# The daemon's turns can make Linux stop a controller that takes over 90% of its core

**Found by** the benchmark, and traced in [what holds a controller up](../hold-ups.md). **Open.**

**How it shows.** Two cores each have a 1 kHz controller, a busy normal task and three guests. The controllers never rest at the same moment.

| each controller takes | stops of 50 ms in 4 s, without cotime | with it |
|---|---|---|
| 85%, on three cores, at 100 Hz, 1 kHz and 8 kHz | 0 | 0, also beside a guest that floods |
| 90%, on three cores | 0 | 0, likewise |
| 92% | 0 | 1 |
| 93% | 0 | 3 |

Each figure is of one run. In all of them, every guest was SYNCED within 1.9 s of a marker.

**Cause.** Linux stops real-time tasks when normal ones have had under 5% of a core in a second. To meet its guests the daemon must take real-time turns, which use about 3% of each core, and those count against the 5%.

**What was tried.** Fewer calls, and longer ones, [cost dropouts and more hold-ups](../hold-ups.md#what-lost). With no turns at all, [such guests are not served](daemon-with-no-priority-misses-its-guests.md). The manual asks for 85% at most.

**A fix is built, and not yet kept:** `experiments/real_time_responders/allowance.patch`. A raised responder measures once a second what share of its core the controllers leave, and pays for its CPU time out of what is over 6%.

| each controller takes | runs of 15 s | stops with the patch |
|---|---|---|
| 94% at 1 kHz | 3 | 0 |
| 94% at 100 Hz | 1 | 0 |
| 85% at 8 kHz | 1 | 0 |
| 90% at 8 kHz | 1 | 4, against 1 without cotime. We did not trace why |

It passes the test of 94%, but has not been run on full hosts or in crowds. That is what is left to do. At 94%, guests took over 3 s to be SYNCED with a first version.

**Tests.** tests/host/test_stopped_controllers.py holds the 85%. Its case of 94% is expected to fail.
