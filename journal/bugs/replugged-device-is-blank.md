# An attached ivshmem device is blank when it is plugged in again

**Found by** the tester of the VMs.

**How it showed.** After `virsh detach-device` and `attach-device` of the very same elements, the guest had no bound, and `cotime vms` said "vouched for".

**Cause.** The hook deletes the device's name in /dev/shm once QEMU has started. libvirt runs no hook for a hot plug, so QEMU makes a new file of zeros under that name.

**Fix.** `attach` ends an ivshmem device's name in `.shm`. The package's AppArmor rule leaves such names out, libvirt's own profile covers them for that VM alone, and the hook keeps them until the VM ends.
A clone has its original's name and so its right to open it. So the name is deleted as before if both run, until the clone is attached again. A VM that 0.4.0 attached must be attached again too. `cotime vms` names a device that is blank.

| option | outcome |
|---|---|
| Keep the name while the VM runs, unless a clone runs too | Written, and taken out again. The AppArmor rule lets every QEMU open every such name, and is safe only because none exists while VMs merely run. One broken QEMU could then forge its neighbours' time, which is worse than an honest HOLDOVER |
| A symbolic link in place of the name | Not tried: QEMU cannot enter the daemon's folder |
| Names for ivshmem that the AppArmor rule does not match, kept while the VM runs | Chosen. 0.4.0's hook takes the longer name, and deletes it as it always did |

**Tests.** `Hook.AnIvshmemDeviceThatIsPluggedInAgainFindsItsRegion` and `Hook.NeitherOfTwoRunningClonesCanOpenTheOthersIvshmemDevice` are in tests/vm/hook_test.cpp. tests/packaging/test_host_boot.py runs the rule under AppArmor. `test_vms_notices_a_device_that_was_plugged_in_again` is in tests/packaging/test_libvirt.py.
