# After a full disk, the log had some events twice

**Found by** the tester of the operator's tools, on the programs of 0.4.0.

**How it showed.** A batch that had been written in part was written again whole.

**Cause.** The writer cannot know how much of a failed write reached the disk.

**Fix.** The reader passes over a line that it has seen. Lines have the nanosecond of their logging, so two events are never alike. This also mends logs that are already written.

**Test.** `EventFiles.ABatchThatWasWrittenAgainIsReadOnce`.
