# The standby's shortfalls reached only its own log

**Found by** the tester of the standby, who started it with lower limits than the daemon.

**How it showed.** It had neither a real-time priority nor locked memory. The doctor said `healthy`, and no metric rose.

**Fix.** It writes its shortfalls in the notes at each poll. `status --json` lists them, the doctor's link `standby` warns with the fix, and `cotime_host_shortfalls` counts them, so the existing alert fires.

**Test.** `test_a_shortfall_of_the_standby_alone_is_a_warning` in tests/tools/cli/test_who_serves.py.
