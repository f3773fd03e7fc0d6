# Retries on a failing disk push the flushed events out of the log

**Found by** the third tester of the operator's tools, on the programs after 0.4.0.

**The promise.** docs/reference/cli.md: a log holds its newest events, and new ones wait in memory while the disk fails.

**How it showed.** The state folders were on ext4 in a sparse image, and the file system under that image was filled, as the pool of a thin disk may be. Writes and renames then succeed, and each flush fails with "No space left on device".
The guest had 25 dropouts, whose events take 200 kB. About a minute later all four files of its log held only copies of those, and the events that had been flushed before were gone. With room in the pool, all were kept.

**Cause.** `EventWriter` hands a failed batch to `append_events` again every 2 s. Each attempt appends it whole and rotates by size, so the copies count against the log's 2 MiB. The host's logs are written by the same code.
The fix of [event-logged-twice](event-logged-twice.md) only hides the copies from the reader.

**Fix.** An attempt that fails cuts the file back to its size before. A batch that spans a rotation leaves out the lines that an earlier attempt flushed and rotated: without that, a disk with room for one file but not for the next would still rotate copies.

**Cost.** While flushes fail, the new events are not listed, where the page cache used to show them. If two agents that share a folder write at the same moment, neither cuts the file, so that one attempt leaves a copy.

**Test.** `EventFiles.ABatchThatFailsAgainAndAgainPushesNothingOut`.
