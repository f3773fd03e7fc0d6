# After the way back and a second upgrade, a dropout that had ended goes on for ever

Found by the tester of the fixes to the event logs.

**The promise.** The host's log says when each dropout began and how long it took, and an upgrade keeps it.

**How it showed.** The daemon was stopped cleanly, just after a guest was marked, and 0.4.0 took over. It logged the dropout's end, and 20 more dropouts.
After the next upgrade, the first had no end. It kept its end if the daemon was stopped 3 s after the marker.

**Cause.** An event stays in `unlogged` for up to 2 s after the disk has it, and a stop does not empty the file. 0.4.0 leaves it as it is.
`resume_watches` reads only 16 more incidents than the file has, so `news_to` takes an older one for unlogged, and its old line is written over the newer.

**Fix.** The daemon reads the whole log of a guest that has a backlog.

**Test.** `test_an_old_backlog_reopens_no_dropout`, in tests/tools/cli/test_gaps_in_the_record.py.
