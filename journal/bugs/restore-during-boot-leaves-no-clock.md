# A VM that is saved while it boots has no clock until its next boot

**Found by** the tester of virtual machines. The manual had the real-time kernel's case as a limit.

**How it showed.** The VM was saved between the kernel's scan of the PCI bus and the loading of virtio_pmem. The driver's probe then failed with -22, no /dev/dax came, and `cotime vms` said only "vouched for". A real-time guest whose package came after a restore could not mount its region.

**Cause.** QEMU saves nothing of a virtio-pmem device. After a restore its address registers are 0, while Linux still uses the old addresses.

**Fix.** Before the agent starts, `mount-region` removes any such device that has no memory, and rescans the bus. Linux then sets it up as a new device. That works in lockdown, which forbids writing the registers back.
A real-time kernel also had its queue revived at every start, until [the mount no longer needed one](restore-during-the-mount-hangs.md). The rescan had [a fault of its own](rescan-brings-back-removed-devices.md).
For whatever else keeps an agent from its region, `cotime vms` now names each VM in whose region no agent has reported.

**Test.** `test_a_guest_that_is_restored_before_its_driver_is_loaded_gets_a_clock` and `test_a_real_time_guest_gets_a_clock_after_a_restore_and_switches_off_after_another`, in tests/packaging/test_dead_device.py.
