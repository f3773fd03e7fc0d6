# A program that hides its region after opening takes it for lost

**Found by** the author of the fix for [hidden regions](hidden-region-passes-for-lost.md), as the case that it leaves, and by the tester of that fix.

**How it shows.** A program opens the clock. It then mounts something over the regions in a namespace of its own, or changes its root. With agent and daemon both silent, its readings lose their bound before the margin ends: within 2 s, with a margin of 22 s. No reading is wrong.

**Cause.** The [look for lost files](synced-on-lost-files.md) finds that the region's path no longer leads to it. A mount for everybody shows the same, and then no marker reaches the region.

**Open.** The two cases differ only in what other namespaces see, which the handle may not look at. Each guess that we tried left some handle SYNCED on a lost region, and a wrong time is worse.

| option | outcome |
|---|---|
| A folder on another file system is a cover | Tried. It missed every mount for everybody, and still failed for a bind within one file system |
| So is any mount, if the thread has another namespace or root than at the opening | Tried. It missed a mount for everybody that such a thread inherits or is sent, and any in a program with no /proc |
| Ask the kernel only whether the file is deleted | Not built. It misses every mount for everybody |
| Compare the mount's id, from `statx` | Not built. It shows a mount, but not whose. And a filter that follows the manual of 0.4.0 may kill for that call |

**Tests.** `Order.AHandleThatHidesItsRegionStaysSyncedInADoubleOutage`, `Order.SoDoesOneThatBindsAnEmptyFolderOverIt` and `Order.SoDoesOneThatHadItsNamespaceBeforeItOpened`, which are expected to fail.
