# Many calls of `mark NAME` at once ran out of time

**Found by** [a check of the promises](../reviews/release-check.md).

**How it showed.** Each took 0.75 s of CPU beside 5,900 processes, and 110 of 128 failed.

**Cause.** Every call read every process's mappings, in case a region had been lost.

**Fix.** The [folder's record](mark-misses-what-it-cannot-see.md) now shows when none has. If so, and an agent has claimed each named guest's present region, there is no search. `--all` still searches, and so does every call after a loss. The crowd was not measured again.

**Test.** `test_marking_one_guest_looks_through_no_process_while_nothing_is_lost` in tests/daemon/test_hidden_holders.py.
