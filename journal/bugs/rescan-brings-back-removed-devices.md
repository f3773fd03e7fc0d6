# A guest's boot brings back PCI devices that the user has removed

**Found by** the tester of the VMs, by reading. It came with [the fix for a restore during the boot](restore-during-boot-leaves-no-clock.md), and was never released.

**How it showed.** A device was removed through sysfs in a real-time guest. After `cotime-region.service` had run, it was back.

**Cause.** `mount-region` removed the pmem device and rescanned the bus at every start on such a kernel. It also took any vendor's device with the number 0x105b for virtio-pmem, and removed one that had no driver. QEMU has no such device, so that part was not reproduced.

**Fixed in part.** It matches vendor and device. It rescans only for a device whose virtio status reads as 0, which shows a restore. To revive the queue after a suspend, it binds the driver again.

**Open** for a guest that is restored before the unit runs. Linux cannot scan for one device alone, and lockdown forbids writing the addresses back by hand.
We tried removing again whatever else the rescan found, and undid that: it [removed disks that had just been plugged in](rescan-removes-a-plugged-device.md), 9 of 12. Not tried: a rescan of the device's own bus alone, which would spare only the devices on other buses.

**Tests.** `test_removed_devices_stay_away_and_disks_are_flushed_before_a_dead_one_is_passed_over` in tests/packaging/test_other_devices.py. `test_a_removed_device_stays_away_after_a_restore`, in test_real_time_limits.py, is expected to fail.
