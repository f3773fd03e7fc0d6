# A real-time guest that is saved while it mounts its region gets no clock

**Found by** the second tester of the VMs.

**The promise.** A VM may be saved or moved while it boots.

**How it showed.** The VM was saved and restored just after `mount-region` had made its working folder. In 3 runs of 3 the guest had no clock, and `cotime vms` said that no agent had used the region.
`dd` was stuck in `virtio_pmem_flush`, where no signal ends it, and `cotime-guest.service` waited for the unit. A reboot then took about three minutes. A guest that was saved just after the mount had a bound. The window is about 3 s of each boot under emulation.

**Cause.** `mount-region` looks for [a restore](restore-during-boot-leaves-no-clock.md) once, and then writes to the device with `conv=fsync`. A restore after that look kills the queue, so the flush is never answered. It also brings a device without what has been written so far.

**Open.** We had hoped that writes with `oflag=direct` and no `fsync` would do. They would only move the hang: Linux 6.1's driver also flushes whenever it is unbound (`nd_pmem_remove`), and the script must unbind it between the write and the mount.
A cure needs a way to mount that never binds the device raw, or a QEMU that saves the device's state.

**Test.** `test_a_guest_that_is_restored_while_it_mounts_its_region_gets_a_clock`, in tests/packaging/test_real_time_limits.py. It holds the script at that write until the restore is over, so the bug shows every time. It counts as this bug only if a process stands in `virtio_pmem_flush`.
