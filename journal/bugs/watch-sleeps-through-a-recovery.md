# A watch with a long interval gave no notice after a brief dropout

**Found by** the tester of the clients.

**How it showed.** It was silent for 10 s, in which SYNCED came back and ended.

**Cause.** Outside SYNCED, its timer was set for the whole interval.

**Fix.** It rings within 100 ms then, as a cycle's descriptor does.

**Test.** `test_a_watch_with_a_long_interval_finds_the_recovery_that_its_next_notice_needs`, in tests/library/api/test_watch.py.
