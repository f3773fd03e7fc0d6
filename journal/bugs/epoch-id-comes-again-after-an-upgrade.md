# A guest that was upgraded on one host took another host's first epoch id again

**Found by** the tester of the operator's tools, on the programs after 0.4.0.

**How it showed.** Under 0.4.0, a guest began a second epoch on host A and moved to B. It was upgraded there, and came back. It took A's first id, in which it had once read 600 s ahead.

**Cause.** An agent of 0.4.0 keeps no list of the ids that it has used. Its successor took the empty list for a whole one.

**Fix.** An agent that inherits a disrupted clock with no list starts 8,192 settings up on any other timescale. A clock that was never disrupted cannot have moved, and keeps the bare ids.

**Cost.** After a later move, such a guest's epoch differs from that of its new neighbours until it reboots.

**Test.** `EpochLedger.GivesNoIdThatAnAgentWithoutALedgerMayHaveUsed`, in tests/sync/epochs_test.cpp.
