# A region that a program hides after opening passes for a lost one

**Found by** the second tester of the clock's fixes, on the programs after 0.4.0.

**How it showed.** A program opened the clock, and then mounted a tmpfs over the folder of regions in a mount namespace of its own. Agent and daemon were killed. It had 928 readings of 2,000 that were not SYNCED, before the time that `cotime_synced_until` had given.
It had none with the daemon alive, with no mount, after a `chroot`, or on 0.4.0. Nothing had been lost.

**Cause.** The [look for lost files](synced-on-lost-files.md) takes `ENOENT` for a loss if the root is the same as at the opening. A new mount namespace has the same root.

**This fix was undone,** since it left handles SYNCED on lost files. The bug is [open again](bound-folder-passes-for-a-loss.md), and its test is expected to fail.

**Fix.** A name counts as lost only if the nearest folder that exists on its path is on the same file system as at the opening, and so is any file that has taken its place. A deletion leaves that so, and a cover does not.

| option | outcome |
|---|---|
| Compare the mount namespace | Not by itself. It misses every real loss in such a program, and a mount by one that had its namespace before it opened |
| Ask a descriptor for its count of links | Not built. A handle holds no descriptor |
| The mount's id, from `statx` | Not built. The manual does not ask filters to allow that call |

**Cost.** A file system that was mounted over the folder for everybody, in a double outage, was no longer seen, until [the namespace was compared as well](synced-on-lost-files.md). A cover from the same file system looks like a folder that was deleted and made again, and so still drops the bound.

**The same tester's filter.** A filter that kills for `stat` now ends a program after 0.5 s of a double outage, where 0.4.0 ended it once SYNCED had lapsed. We weighed undoing the look, and kept it.
0.4.0's manual already tells every filter to allow `newfstatat` or fail it without killing, so no program that follows it dies. And the old bug can give a wrong time.

**Tests.** `Order.AHandleThatHidesItsRegionStaysSyncedInADoubleOutage`, and `Order.AFolderThatIsDeletedWholeIsLostAndNotHidden` for the other side.
