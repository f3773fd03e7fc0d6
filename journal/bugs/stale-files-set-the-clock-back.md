# An old copy of the page, or of its last entry, set the clock back

**Found by** the testers of the clients and of the record.

**How it showed.** A copy of the page was written back over it after a marker. Or `PATH.last` was deleted, the agent restarted, and the page was later cut. Either way a handle fell by up to 1 s within its epoch.

**Cause.** An old entry met a newer marker again, and stood at its date. A copy was known only by its inode, which `cp` keeps. And a restarted agent made a new `PATH.last` that open handles never saw.

**Fix.** `PATH.last` belongs to its page for life, and its loss makes the agent hand over. It holds the last generation, and a page whose head is below that is lost. The region would not do for that word, since it need not roll back with a VM's memory.

**Tests.** `Damage.AnOlderCopyThatIsWrittenOverThePageIsALoss` and `Damage.NoHandleGoesOnInItsEpochFromACopyOfTheLastEntryThatIsOutOfDate`.
