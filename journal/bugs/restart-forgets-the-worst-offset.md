# A restart of the daemon forgot the source's worst offset of the last 8 s

**Found by** the testers of the standby and of the soak.

**How it showed.** ptp4l reported 5 µs for a second. `smp_synch` was GLOBAL again after 7.8 s, but after 0.6 s if the daemon was restarted meanwhile.

**Cause.** Each process kept its own window of offsets, which began empty.

**Fix.** Until a process has asked without a gap for 8 s, its estimate is at least the last published one. Keeping the whole window in the shared notes would have changed their size, which dismisses a standby of 0.8.0 during an upgrade. Keeping only the worst offset and its age would lose the second worst.

**Cost.** After a restart, a bad estimate can stand for up to 16 s.

**Test.** `SourceModel.AnOffsetIsRememberedFor8sWhicheverProcessSawIt` in tests/daemon/utc/source_model_test.cpp.
