# The tools denied that a standby served, if the daemon died just after a fault

**Found by** the tester of the standby.

**How it showed.** The guest stayed SYNCED, but its `served_by` was null and its doctor said BROKEN, until a daemon was back.

**Cause.** The daemon's last announcement still named the fault. In a fault the tools watched that record alone, and not the time.

**Fix.** They watch the time whenever there is one, and the record only when an alarm has taken the time away.

**Test.** `IsShownByATimeThatMovesThoughTheDaemonsLastWordWasOfAFault` in tests/monitor/standby_test.cpp.
