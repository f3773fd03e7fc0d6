# An attached ivshmem device is blank when it is plugged in again

**Found by** the tester of the VMs.

**How it showed.** After `virsh detach-device` and `attach-device` of the very same elements, the guest had no bound, and `cotime vms` said "vouched for".

**Cause.** The hook deletes the device's name in /dev/shm once QEMU has started. libvirt runs no hook for a hot plug, so QEMU makes a new file of zeros under that name.

**Fix.** Every option below founders on other VMs seeing the name. But libvirt gives each QEMU a mount namespace of its own, unless told not to. So the hook leaves a blank under the name, and mounts the region over it in that one namespace.
At first that was an empty file of root's. The tester of the fix found that `cotime mark` took it for a region that had been cut, and that after a purge it kept the VM from starting. Now it is just what QEMU itself would make, which every release knows.

**Open** where `qemu.conf` turns `namespaces` off, and after a clone's launch has taken the name, which ends the mount. `cotime vms` then says that the device is blank. The manual gives the names that work, from `cotime provision`.

| option | outcome |
|---|---|
| Keep the name while the VM runs, unless a clone runs too | Written, and taken out again. The AppArmor rule lets every QEMU open every such name, and is safe only because none exists while VMs merely run. One broken QEMU could then forge its neighbours' time, which is worse than an honest HOLDOVER |
| A symbolic link in place of the name | Not tried: QEMU cannot enter the daemon's folder |
| Names for ivshmem that end in `.shm`, which the AppArmor rule leaves out, kept while the VM runs unless a clone runs too | It worked, and was undone before any release. The hook does not see a clone that is launched unplugged, and [that clone got its original's region](clone-plugs-in-its-originals-region.md). A blank device is the lesser harm |
| The same, but only for a name that holds the VM's own UUID, and with a record of every launch | Weighed, and not built. The name must go when a clone is launched, so clones and their originals stay blank. So does every VM that is attached already, since its name is one that the AppArmor rule covers |
| A link through `/proc/self/task/PID`, which only that QEMU can follow | Weighed, and not built. Its target needs a name that AppArmor lets this QEMU open, and so every other |
| The daemon adopts the blank file | Weighed, and not built. The file is QEMU's, and only root can see whose QEMU made it. That needs a service of root's that acts on names which anybody can make in /dev/shm |

**Tests.** tests/packaging/test_replugging.py. With no namespace, `Hook.AnIvshmemDeviceThatIsPluggedInAgainFindsItsRegion` is expected to fail, in tests/hypervisor/hook_test.cpp. `test_vms_notices_a_device_that_was_plugged_in_again` is in tests/packaging/test_libvirt.py.
