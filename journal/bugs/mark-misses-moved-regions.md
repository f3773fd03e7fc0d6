# `cotime mark` exited 0 and marked nobody if the regions had been moved

**Found by** the tester of the operator's tools, as a lead, and shown by the tester of the fixes to them. 0.4.0 has it too.

**How it showed.** The daemon's settings had `regions = "/dev/shm/plant"`. `cotime mark --all`, with no `--regions`, printed nothing and exited 0. So did `cotime mark press`, but for a line that claimed a marker, if the default folder still had an old region of that name.
An operator resumes a VM after a 0, and its guest would then be SYNCED on a counter that had stood still.

**Cause.** The tool reads no settings, and took the default folder, which the package makes at each boot. [The udev rule](cpu-rule-misses-moved-regions.md) had the same mistake.

**Fix.** With no `--regions`, the command marks what the default folder has, as before. It then exits 2 if the packaged daemon's settings name another folder, or if it found no guest. The second rule is for a daemon that was given its folder by a flag.

| option that lost | why |
|---|---|
| Fail only if no guest was found | Regions stay in the default folder until the host's next boot |
| Take the folder from the settings | They may have been edited since the daemon and the VMs started, so a 0 would still prove nothing |

**Test.** tests/daemon/test_moved_regions.py.
