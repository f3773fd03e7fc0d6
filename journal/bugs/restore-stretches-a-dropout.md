# A restore made an old dropout last until now

**Found by** the tester of stored data.

**How it showed.** A dropout of 6 s was open in the backup. After the restore it had 26 s, and SYNCED time was bad.

**Cause.** Any look at a SYNCED guest ended an open line of another boot at that look.

**Fix.** The line ends at the boot's first SYNCED, and gets a length only if the daemon watched it until then. Otherwise it has only `ended_by_utc_ns`.
The drawn test found the like in a guest: an agent was killed before it had logged SYNCED, and all was bad until the next one started.

**Tests.** `WatchTest.ADropoutThatARestoreReopensGetsNoLength`, and the check of bad time in tests/storage/events/test_all_clear.py.
