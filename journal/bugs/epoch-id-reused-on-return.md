# A guest that came back to a host used its first epoch's id again

**Found by** the tester of the core, on the programs of 0.4.0.

**How it showed.** A guest had a new epoch on one host, moved to another, and came back. It took its first id again, and time in that epoch went back by 595 s.

**Cause.** Every change of timescale gave the timescale's bare id.

**Fix.** The agent keeps the last id of each of 64 timescales in the page, and counts on from it. When one falls off that list, later timescales start above its count. A timescale that is new to the guest keeps its bare id, so that it matches its neighbours.

**Test.** `Epochs.AGuestThatReturnsToATimescaleNeverRepeatsAnId`, in tests/servo/sync/epochs_test.cpp.
