# A replaced counter file, and a stranger's files, were believed for their names

**Found by** the tester of the clock's files.

**How it showed.** A counter file was renamed over the old one in a marked pause. Applications that started later were SYNCED and 5 ms wrong for good. And with the page in `/dev/shm`, any user's empty `PATH.suspending` took everybody's bound away.

**Cause.** A reader checked the identity of every file but the counter, and the agent looked neither at that path nor at vmclock's. Nothing checked an owner.

**Fix.** A reader refuses another counter file. The agent makes new files for it under a marker of its own, since no reader has met that jump. We first thought of treating it as a lost region, but the next exchange would then have convicted right readings. Another vmclock is treated so, since a marker may have gone to it.
The first fix compared inodes alone, and the tester of the fixes got the same inode from a new tmpfs. The header now has the device too.

In a folder that others may write, a file counts only if it is root's, the agent's or the folder owner's. One routine decides that for the page, the ceiling, a consent's token, the notice of a suspend and the links to old pages. Refusing such folders would have stopped guests that run well today.
A stranger who takes the page's or the lock's name before the first start can still keep the agent from starting there.

**Tests.** `Identity.AReplacedCounterFileIsReadOnlyWithAModelThatWasMadeForIt` and the test after it, `Identity.AReplacedVmclockIsFollowed`, and `Identity.AStrangersFilesInAnOpenFolderAreNotBelieved`.
