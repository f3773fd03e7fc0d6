# A backup thread silenced the descriptor for a tick that it could not take

**Found by** the tester of the clients.

**How it showed.** With a backup, 14 of 61 ticks were a whole period late. With none, none was.

**Cause.** It set the timer for the following tick while the event loop still held the last one.

**Fix.** Nobody does that while a tick is held.

**Test.** `CycleInALoop.IsNotSilencedByABackupThatCannotTakeTheTick`, in tests/clock/page/cycle_test.cpp.
