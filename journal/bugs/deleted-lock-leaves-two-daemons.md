# Two daemons ran on one folder after its lock was deleted

**Found by** a tester of the fixes.

**How it showed.** The daemon was stopped by `SIGSTOP`, `daemon.lock` was deleted, and a second daemon was started. After `SIGCONT` both ran on, and served the same regions.

**Cause.** The first could not lock the new file. It took that for any trouble with the folder, through which it serves on.

**Fix.** While such trouble stands, the daemon asks who owns the folder. If another does, it exits with 3, as it would at its start. Both still serve for the moment between its waking and that look.

**Test.** `test_a_daemon_that_lost_its_lock_while_stopped_yields_to_the_next`, in tests/daemon/test_resources.py.
