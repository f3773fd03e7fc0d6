# A folder that is bound over the regions passes for their loss

**Found by** the author of the fix for [hidden regions](hidden-region-passes-for-lost.md), as the case that it leaves.

**How it showed.** A program opens the clock. In a mount namespace of its own, it then binds an empty folder of the same file system over the regions. With agent and daemon both silent, its readings lose their bound before the margin ends. No reading is wrong.

**Cause.** The [look for lost files](synced-on-lost-files.md) tells a cover from a deletion by the device of the folder. A bind mount within one file system keeps the device, so `stat` shows just what it shows for a folder that was deleted and made again.

**Open.** Neither option has been built.

| option | why not |
|---|---|
| Compare the mount's id, from `statx` | A filter that follows the manual of 0.4.0 may kill for that call |
| Take any other folder for a cover | A folder that is deleted and made again would leave the handle SYNCED on files that nobody marks. That can give a wrong time, which is worse |

**Any other mount** does the same in a program that had its namespace before it opened the clock, as under a systemd sandbox. That is the cost of [seeing a mount for everybody](synced-on-lost-files.md). The tester of that fix showed it with a tmpfs: SYNCED ended within 2 s, with a margin of 22 s.

**Tests.** `Order.SoDoesOneThatBindsAnEmptyFolderOverIt` and `Order.SoDoesOneThatHadItsNamespaceBeforeItOpened`, which are expected to fail.
