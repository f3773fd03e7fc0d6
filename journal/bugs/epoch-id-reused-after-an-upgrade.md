# After an upgrade, a guest that returns to a host uses its first epoch's id again

**Found by** the second tester of the operator's tools, on the programs after 0.4.0.

**How it showed.** Under 0.4.0's agent a guest's counter leapt by 600 s on one host, `cotime new-epoch` set the clock back, and the guest moved to a second host. There the agent was upgraded.
Back on the first host it took that host's bare id again, and read 594 s below what it had read in that epoch. With the new agent from the start, the id was a fresh one.
docs/internals/synchronization.md says that no id is used twice within one boot.

**Cause.** 0.4.0 keeps no `EpochLedger`, so the new agent starts an empty one. `EpochLedger::note` takes a first id that is its timescale's own as proof that the list is whole, and leaves `first_offset_` at 0.
By the code, a ledger also misses whatever happens while the agent is 0.4.0's again. That was not run.

**Fix.** An agent that inherits a disrupted clock with no list, or with one that 0.4.0 has not kept up, starts 1,024 settings higher on any other timescale. A clock that was never disrupted cannot have moved, and keeps the bare ids.
The cost is that such a guest's epoch on a new host differs from its neighbours' until it reboots.

**Test.** `Epochs.NoIdIsRepeatedAfterAnUpgrade` and `EpochLedger.GivesNoIdThatAnAgentWithoutALedgerMayHaveUsed`, in tests/servo/sync/epochs_test.cpp.
