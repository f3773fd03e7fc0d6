# What became of 0.8.0's chance failures and loosened checks

A review of 0.8.0 listed the tests that could fail by chance, and the checks that had been loosened or were missing. This page has what became of each.
A *second reader* is a tester who did not write the change. None of these tests has yet been run 30 times in a row.

## Tests that could fail by chance

| test | what became of it | second reader |
|---|---|---|
| `live_churn` | Unchanged, and not traced further | |
| `daemon_stopped_controllers` | Its expected failure now runs on made-up times. The live case of 94% keeps its limit of 60 ms. The cases of 85% are unchanged, and [their bug](../bugs/turns-tip-the-kernels-throttle.md) is open | none |
| `cli_capture` | It runs with one responder as before, and with four. With four, a tenth of the exchanges may have their stamps out of order. It captures again until one exchange was streamed | the tester of the standby, before that last change |
| `thread_agent` | One stall of a core no longer makes [the rescuer](../rescue-deadline.md) rest for a second | the tester of the agent |
| `packaging_priorities` | Unchanged. [The race is QEMU's](../silent-vm.md) | |
| `agent_dense_boot` | Its crowd may grow to 3,000, not 896. It still depends on the machine's speed | none |
| `events_random_faults` | Unchanged. [One cause in the product](../bugs/strayed-line-confirms-nothing.md) is fixed, and its seed then got 99.7% twice beside six busy loops. Under heavier load the test's own delay between a stop and its mark can still take it under 99% | |
| `live_standby` | It has 24 guests on any machine again. It failed once beside a foreign crowd, where a standby seems to have needed over 0.4 s to start | the tester of the standby, by reading |
| `audit_release` | [The checker was wrong](../bugs/audit-blames-a-wait-that-a-pause-forestalled.md) | the tester of the launches, who accepts it as weaker in one case that a new test covers |
| The sampler on a margin of 20 ms | Unchanged. The rescuer now keeps shorter margins than that | |
| The packaged demo | Unchanged | |
| `python_exit` | Python 3.11.2 crashes at the same place with no cotime, so the test keeps its thread from that race. That it was the same crash is not proved | none |
| The test of chrony's feed | It takes any stretch of 60 samples within 20 s, with the same 16 ms. The one silence of 20 s is still not traced | the tester of the time sources |

## Checks that had been loosened

| check | what became of it |
|---|---|
| Two limits of accuracy | One is back at 35 ns. The other stays at 275, since the error is [271](../bugs/spot-checks-raise-the-error.md) and the old limit was 270 |
| No ride-through is asked of a steered reference | Not reached |
| `on-tai.toml` declares 0.1 ppm, and 2% of stamps may lapse | Unchanged. At 10 ppm on two cores its guests drop out, as 0.8.0's do |
| `live_standby` had fewer guests on small machines | Restored |
| `cli_capture` had one responder | It has four too |
| The rescuer's cases keep to the controller's core | Not restored |
| The slowest live path excuses early dropouts | Not reached |
| A clock may stray by 15 ms in 30 s | Not reached |
| One late recovery in 150 | Not reached |
| `audit_knows` accepts a drift of half the bound | It now also needs a bracket that reaches beyond the whole bound. The tester of the record read it |
| The 3 s among 64 busy guests to a core, and a start among 512 | Not reached |
| An unconfirmed first correction, and a steady loop in floating point | Both are still expected failures |
| The rest, and the passages of the manual that had been weakened | Not reached, but for two passages. A wrong stated rate now costs 80 µs and not 2 ms, and a move no longer leaves stamps with false bounds |

[How the rigs differ from a user's machine](../../tests/packaging/README.md) is now listed.

## The first full run after the fixes

It failed 4 tests of 544, in 22 minutes. Every tester had ended by then, and none had met these.
The new [rescuer spun](../bugs/rescuer-spins-during-a-command.md) at priority 99 for 0.4 s after each command of root's. That failed `control_sockets`, and starved the readers of `audit_release`, where it took five cores. Each fixer had run the tests of their own part, and neither of these two is the agent's.
The other two show on 0.8.0 too. `live_random_faults` was [the simulator's fault](../bugs/rogues-reboot-strands-a-confined-reader.md), and `audit_upsets` [the checker's](../bugs/checker-wants-a-cut-page-to-count-markers.md). A new tester read both changes, and accepted them.
