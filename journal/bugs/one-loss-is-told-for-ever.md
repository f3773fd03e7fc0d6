# One loss of events was told again in every later line

**Found by** a tester of monitoring, by reading `EventWriter`.

**How it showed.** Once over 128 events had waited for a disk, each later line said "N earlier events were lost", in every log of that program.

**Cause.** The writer had one count for all its logs, never reset it, and put it on the newest line, which is not where the gap is.

**Fix.** The count goes on the oldest event that is kept, and moves on if that is dropped too. `cotime events` shows the larger of it and the gap in the guest's tally, which also covers earlier agents.

**Test.** `EventFiles.ALossIsToldOnceAtItsGapAndInItsOwnLog`.
