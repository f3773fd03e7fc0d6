# The herald reported a healthy stop as a hang

**Found by** the fixer of the units, in [one trace](frozen-disk-delays-a-stop.md). A tester of the fixes repeated it, with a socket in systemd's place.

**How it showed.** The daemon got `SIGTERM` and exited 0. Its parent did not reap it at once, and after 0.2 s the herald sent `WATCHDOG=trigger`. systemd takes that for a failure of the unit.

**Cause.** The herald asked only whether the pid still existed. So a slow supervisor looked like a thread that waits for a disk.

**Fix.** It also polls a pidfd, which is readable once every thread has ended. A kernel before 5.3 has none, and the herald acts as it did there.
Its last look, after it has made itself the main process, is still by the pid. systemd may by then ignore the program's own end.

**Since then** the herald has been [deleted](frozen-disk-delays-a-stop.md#fix), and its test with it.
