# An emptied daemon.lock kept the daemon and agents from starting

**Found by** the tester of the guards.

**How it showed.** Each start exited 2, with "too short".

**Cause.** The file was made only if it was missing.

**Fix.** A short one is lengthened in place, so that a lock on it stays.

**Tests.** `test_an_emptied_lock_stops_neither_program`, in tests/daemon/test_marking.py.
