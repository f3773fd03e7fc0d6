# A clean boot gets another epoch than its neighbours

**Found by** the tester of the clock's files.

**How it showed.** Two guests of one host were SYNCED in different epochs after their first boots, so a program that follows the manual would not compare their times. Either one's state folder answered over a second late, or they were containers with one page path and one state folder.

**Cause.** A guest draws its epoch if its clock may have been set before in this boot, and `last-page` is the last witness. A silent disk counted as a yes. So did a neighbour's line, since a boot was named by the kernel's id and the path alone.

**Fixed for neighbours.** A line now has the guest's name mixed in. We first meant to rename the boot itself, but that name is also in the note of a consent, the bequest and the note of failed assumptions, which an upgrade would then have dropped. A line with no name still counts.

**Fixed for VMs.** A VM's region is marked when it is made. If that was before its TSC started, and the region is unclaimed, no agent has run in this boot. That takes a running daemon and no later marker, and was tested on the files alone, not in a VM.
The first version asked `CLOCK_BOOTTIME`, and the test of the layers refused it: guest logic reads only its counter.

**Fixed for a process beside a late disk.** Its agent sees just what one sees whose folder and region were deleted, and we took that for a proof. The second reader pointed out that the host can tell them apart.
`daemon.lock` now has a byte for each name that has had a region since the host's boot. A name's first region gets its own inode written into it, so it can have missed no claim. If that record is incomplete, or two names share one of its 65,536 bytes, the disk decides as before.

**A late answer counts.** CI showed a worse side of the same cause. In a dense start with no daemon, the thread that asks the disk got no core for a second. The agent took the silence for a yes for good, and never gave its page a name.
The answer is now heeded until the clock is set. Changing the epoch any later would disturb every running application, and waiting for the disk would break the 3 s.

**Where else.** The note of failed assumptions and the calibration already heed a late disk.

**Tests.** `Identity.AnotherGuestsLineInASharedStateFolderIsNoTrace`, `Identity.ACleanBootBesideALateDiskGetsTheTimescalesEpoch` and `LateDisk.*`.

**Cost.** `daemon.lock` grows by up to 68 KiB.
