# An early save overwrote an acknowledged asymmetry with 0

**Found by** the tester of stored data.

**How it showed.** A guest's disk came back empty, and the host's copy came 2 s late. The next save stored 0 on both disks, in place of some 700 ns.

**Cause.** The keeper handed the late record to the timing loop, and drafted at once from the report of the round before. The loop could also drop an offer in a round that ended early.

**Fix.** The loop tells when its report takes account of the last offer, and nothing is drafted until then. Merging the stored value in the keeper would have copied the estimator's rule for when the path has overruled it.

The same happened where the host's disk could not be read at first: after one draft, no record was handed over at all. Now any is that is not the agent's own draft, and a save that is outranked measures again. It costs a save one round at most.

**Test.** `Services.NoSaveIsDraftedFromARoundBeforeTheStoredValuesCame` and `Services.ARecordThatTurnsUpAfterAFailedSaveIsStillTakenIn`, in tests/storage/store.
