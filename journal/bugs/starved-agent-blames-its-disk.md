# A starved agent said that a sound disk had timed out

**Found by** the tester of histories.

**How it showed.** 512 busy guests on 8 cores gave 247 such warnings, though only 16 had a hung disk.

**Cause.** The limit of 5 s counted the writer's wait for a core, for the log and for calibration.

**Fix.** Each tick counts only if the writer has begun and is not runnable. With no /proc, all count. That crowd was not run again.

**Tests.** `DiskWait.CountsNoTimeInWhichTheWorkerCouldRun`.
