# A restart or a stall of the daemon took `smp_synch` to 0 beside a sound grandmaster

**Found by** the tester of outside software, and the tester of the soak.

**How it showed.** systemd restarts the deputy with the daemon, and 13 restarts of 18 gave 0 for up to 1.1 s. A daemon that had stood still for 5 s did the same for half a second as it returned.

**Cause.** Whoever has seen no Sync message yet answers `unknown`. That was held back only in a process that had just started.

**Fix.** `unknown` never replaces a fresh answer, and neither does an older one. An answer is now dated when it is made, and no longer when a responder finds it, since a stall could come between the two. The deputy still restarts with the daemon, so that it has the same settings and release.

**Cost.** A deputy that hangs, or dies in the middle of a question, still makes the source `silent`. Nobody else may ask ptp4l.

**Test.** `SourceModel.NoSingleFaultOfCotimesChangesTheAnswer` in tests/daemon/utc/source_model_test.cpp.
