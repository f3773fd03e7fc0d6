# A restarted daemon logs its guests' last dropouts again

**Found by** CI, in the test that mixes this release with 0.4.0. No release had it.

**How it showed.** After a restart of the daemon, `cotime events` gave a dropout that had ended a start 1 to 2 µs away from the one it gave before. The log held the dropout twice, and the daemon warned `cannot read the event log: ... No such device or address`.

**Cause.** The [fix for a pipe in a log's place](pipe-for-a-log-hangs-events.md) opens the name without following it, checks the type, and then reads through `/proc/self/fd/N`. The daemon reads logs on a thread with a descriptor table of its own, so that a hung disk cannot keep its sockets alive. `/proc/self` is the main thread's table, where N was a socket. Had N been a plain file, the daemon would have read that as the log, with no warning.

**Wrong guess.** That `cotime events` had worked the start out afresh from the region, since the two clocks that it compares are read a microsecond apart. The log's own lines showed that the daemon had done so.

**Fix.** `path_of` names `/proc/thread-self/fd/N`, for every caller. The reader also lost a fallback to the plain name, which it took whenever the main thread had no descriptor N, and which had hidden the bug from the quick tests.

**Test.** `EventFiles.AreReadByAThreadWithDescriptorsOfItsOwn`, and `test_every_mix_sees_a_pause_and_keeps_what_was_stored`.
