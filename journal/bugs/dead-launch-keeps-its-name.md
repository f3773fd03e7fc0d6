# A launch that never ran kept its VM's name, so `mark NAME` marked nobody

**Found by** the tester of the VMs.

**How it showed.** libvirtd was killed between the hook's `prepare` and QEMU's start. The transient VM came back with a new UUID and a region of an adapted name. `cotime mark NAME` marked the leftover region and exited 0.

**Cause.** Only a later hook for the same UUID dropped a launch's record, and any record held its name.

**Fix.** A record names the libvirt daemon that began the launch, by pid and start time. Each `prepare` ends the launches whose daemon is dead and whose region no process has open. `mark` also takes a VM's name in libvirt, whatever its region is called.

**Tests.** `Hook.ALaunchThatNeverRanGivesUpItsName` and `Hook.AVmThatOutlivesItsLibvirtdKeepsItsRegion`, in tests/hypervisor/hook_test.cpp. `test_a_vm_is_marked_by_its_name_whatever_its_region_is_called`, in tests/daemon/test_lesser_users.py.
