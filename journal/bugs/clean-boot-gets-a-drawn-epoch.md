# A clean boot gets another epoch than its neighbours

**Found by** the tester of the clock's files.

**How it showed.** Two guests of one host were SYNCED in different epochs after their first boots, so a program that follows the manual would not compare their times. Either one's state folder answered over a second late, or they were containers with one page path and one state folder.

**Cause.** A guest draws its epoch if its clock may have been set before in this boot, and `last-page` is the last witness. A silent disk counted as a yes. So did a neighbour's line, since a boot was named by the kernel's id and the path alone.

**Fixed for neighbours.** A line now has the guest's name mixed in. We first meant to rename the boot itself, but that name is also in the note of a consent, the bequest and the note of failed assumptions, which an upgrade would then have dropped. A line with no name still counts.

**Fixed for VMs.** A VM's region is marked when it is made. If that was before its TSC started, and the region is unclaimed, no agent has run in this boot. That takes a running daemon and no later marker, and was tested on the files alone, not in a VM.
The first version asked `CLOCK_BOOTTIME`, and the test of the layers refused it: guest logic reads only its counter.

**Open for a process beside a late disk.** Its agent sees no lock, a fresh region and silence. So does one whose folder and region were deleted, where [using the id again](first-epoch-is-used-again.md) could put readings of one epoch out of order.
Waiting for the disk would break the 3 s, and changing the epoch when it answers would disturb every running application.

**Tests.** `Identity.AnotherGuestsLineInASharedStateFolderIsNoTrace`, and `Identity.ACleanBootBesideALateDiskGetsTheTimescalesEpoch`, whose last case is expected to fail.
