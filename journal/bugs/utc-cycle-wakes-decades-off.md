# A cycle on UTC gave a `woke` that was decades off, and could stop ticking

**Found by** the tester who checked a record under load against every promise, and separately by the tester of unchanged programs.

**How it showed.** After a marker, `woke` was 57 years ahead with a bound of 350 ns. After a move, the cycle gave millions of UNTRUSTED and no tick, though the clock was SYNCED.

**Cause.** A second disruption, seen with a good bound, put the reading on UTC in the reference's place. The cycle then worked out its run from two equal counts, and that never matched again.

**Fix.** The reference's reading stays. A reading on the cycle's timescale has a type of its own, and carries its run. The two other returns that clear a tick were right.

**Test.** `CycleOnScale.ASecondDisruptionWithinAPeriodWakesOnTheReferenceAndEndsNoSchedule`, in tests/daemon/utc/cycle_test.cpp. It showed both faults before the fix.
