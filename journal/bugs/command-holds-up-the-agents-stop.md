# A command held up the agent's stop for 3 s

**Found by** the fixer of the library, from a lead that had been seen once.

**How it showed.** An agent got `SIGTERM` during `cotime new-epoch` in the guest. It took up to 3 s to end, and kept no time meanwhile, which is longer than an own oscillator's margin. The command then blamed the daemon.

**Cause.** The timing thread stops first, and the control server then waits for its handlers. `new-epoch` waited 1.5 s for a round that could not come, and 1.5 s for the timing thread to take the consent.
The sleep hook's `suspend` waits in the same way. `status`, which `new-epoch` sends first, watches a silent daemon or agent for about 1 s. Only the calibration's commands looked at `Commands::ending`.

**Fix.** Each of those waits ends once the agent is stopping. `new-epoch` says so, and exits 2 if no consent stands, and 3 if it does.

| `SIGTERM` during `new-epoch --force` | the stop took | now |
|---|---|---|
| in a SYNCED guest | 1,530 ms | 13 ms |
| with the daemon dead | 980 ms | 13 ms |

The first attempt left `status` out, and the second row stayed as it was.

**Test.** `test_a_stop_waits_for_no_command_that_waits_for_a_round`, in tests/agent/test_epochs.py.
