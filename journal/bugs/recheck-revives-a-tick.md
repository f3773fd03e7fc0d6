# A recheck gave ON_TIME for a tick that it had called UNTRUSTED

**Found by** the tester of the clients.

**How it showed.** One tick was ON_TIME, UNTRUSTED and ON_TIME across a stall of the daemon.

**Cause.** The recheck kept no note of its own result.

**Fix.** It does.

**Test.** `Cycle.RevivesNoTickThatItHasCalledUntrusted`, in tests/clock/page/cycle_test.cpp.
