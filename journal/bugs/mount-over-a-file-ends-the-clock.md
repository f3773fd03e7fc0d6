# A mount over the page or the ceiling ended a clock that could not be replaced

**Found by** the tester of the clock's files.

**How it showed.** Open handles had no bound for as long as the mount stayed.

**Cause.** The agent ended the old files before it tried to name the new ones, and no rename replaces a mount point.

**Fix.** A draft is refused if either path is a mount point or a folder. Handles keep the old files, as after any failed draft, and `cotime status` says that the page is lost. Linux before 5.8 does not show a mount point in that way.

**Open.** No new handle opens until the mount goes. The agent could lend the page too, which was not tried.

**Tests.** `Identity.FilesThatCannotBeReplacedAreNotEnded`, and `Identity.ANewHandleOpensUnderSuchAMountToo`, which is expected to fail.
