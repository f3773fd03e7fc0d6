# VMs that are restored at once resume with no region

**Found by** the tester of the roll-out.

**How it showed.** With room for one region and four restores at once, one or two VMs resumed on a blank, and their saved state was used up. Often not even one got the region.

**Cause.** The hook's `restore` step makes a trial region and deletes it, so all four could pass. `prepare` did not know a restore from a start, and fell back on the blank. And one VM's trial could fill the room while another made its real region.

**Fix.** `restore` and `migrate` leave a note in /run, by which `prepare` refuses. It exits 75 for that, since the hook's script lets a VM start after any other failure. Trials and real regions are made in turns, under the lock that the hooks already had for names.

Keeping the trial's file for `prepare` would reserve the room. But libvirt calls `restore` also for a VM that is running already, and no later step would then free the 32 MiB.

**What the fix broke.** Its tester found that a restore which libvirt fails before `prepare` leaves the note, so the next start with no room was refused. We had wrongly thought that `release` follows every failure.
The note now counts only for the same name, and for a minute. See `Hook.ALoadThatLibvirtGaveUpKeepsNoVmFromStarting`.

**Where else.** A trial could take the room of a cold start too, which the turns prevent. A revert has no step of its own, and goes ahead as the manual says.

**Test.** `Hook.ALoadIsRefusedIfItsRegionCanNoLongerBeMade`.

**Cost.** Launches wait for each other while a region's 32 MiB are reserved.
