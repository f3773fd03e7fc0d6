# After a marker, an observer's cycle forgot its last tick

**Found by** a tester of the clients. The tester of programs had suspected it, by reading.

**How it shows.** A plain user's cycle of 5 ms ran through a marked pause of 2 s and eight markers. About 400 ticks were neither given nor in `missed`.
At 1 s, one or two deadlines came twice in the guest's epoch. By the code, only one of such a pair can be ON_TIME or LATE. A member's counts are exact.

**Cause.** An observer is in a private epoch from a marker to the next exchange. The cycle started afresh at each change of epoch, also at the return to the one that it had left.

**Fix.** The cycle keeps the last tick of the epoch that it left, and moves that on by each tick that a private epoch gives out or counts. It goes on from there at its return. A private epoch's first tick still has no `missed`.
Without the moving on, as [first built](../../experiments/resumed_cycle/former-run.patch), each epoch counted the other's ticks as missed: 496 too many in the same run.
Two private epochs may each give out the same tick, as UNTRUSTED. So the kept tick is never taken for later than the clock's next.

**Cost.** As a member does, an observer that has had the next tick as UNTRUSTED does not get it again on time.

**Test.** `ObserversCycle` in tests/clock/page/cycle_test.cpp. Its two tests of counts fail without the fix.
