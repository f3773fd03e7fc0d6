# A running VM whose ivshmem devices are unplugged loses its region to another VM's start

**Found by** the second tester of the VMs.

**The promise.** The hook deletes a region when its QEMU has ended, and the guest recovers by itself when its devices are plugged in again.

**How it showed.** The devices were unplugged, libvirtd was restarted, and another attached VM was started. The first VM's region was then gone, and its devices were blank when they were plugged in again, in 2 runs of 2.
`cotime vms` said that the hook had not seen it start. With only the restart, or only the other start, the guest had its bound back.

**Cause.** `end_abandoned_launches` takes a launch for abandoned if the libvirtd that began it is dead and no process has its region open. Both are true of such a VM.
It was found while a device's name [still lasted](replugged-device-is-blank.md). The region is deleted all the same now.

**Fix.** The hook notes in the record that the launch has reached `started`, and such a launch is never taken for abandoned: libvirt reports its end, even one that comes while libvirtd is down.
A launch that an earlier release's hook began has no such note, and is judged by its open files as before.

**Test.** `test_a_vm_keeps_its_region_while_its_device_is_unplugged`, in tests/packaging/test_libvirt.py, and `Hook.SoDoesOneThatHasClosedItsRegion`.
