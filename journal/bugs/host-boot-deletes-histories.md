# A host's boot deleted the logs of all but 256 guests

**Found by** the tester of stored data.

**How it showed.** Of 320 guests that came back after a boot, 64 had no history.

**Cause.** The daemon starts before its guests, so all count as having left, and it kept 256 of those.

**Fix.** The limit is on all logs together: as many as a daemon can serve, and 256 more. That is the same worst case on the disk.
A limit by age would lose everything on a host that was off for long, or whose clock is wrong at boot.

**Tests.** The first in tests/storage/events/test_kept_logs.py.
