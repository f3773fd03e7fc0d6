# `mount-region` removes a device that is plugged in during its rescan

**Found by** the second tester of the VMs. It came with [the fix for removed devices](rescan-brings-back-removed-devices.md), which foresaw it, and was never released.

**The promise.** What the guest package does for its own device costs the user's other devices nothing.

**How it showed.** A real-time guest was restored before `cotime-region.service` had run. Twelve disks were plugged in, about five a second, while that unit started. libvirt listed all twelve and the guest had three, in 3 runs of 3. Nothing was logged, and a rescan by hand brought them back.
With no restore, or with the disks plugged in beforehand, the guest had all twelve. The window was about 2 s under emulation, and will be shorter under KVM.

**Cause.** `find_again` lists the PCI devices, removes cotime's, rescans, and removes whatever was not on the list. It cannot tell a device that the user had removed from one that has just been plugged in.

**Fix.** It leaves whatever the rescan finds. [A device that comes back](rescan-brings-back-removed-devices.md) is less harm than a disk that goes. Listing the devices after the removal, and not before, would only shorten the window.

**Test.** `test_a_disk_that_is_plugged_in_during_the_rescan_stays`, in tests/packaging/test_real_time_limits.py.
