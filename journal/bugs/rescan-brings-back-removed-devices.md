# A guest's boot brings back PCI devices that the user has removed

**Found by** the tester of the VMs, by reading. It came with [the fix for a restore during the boot](restore-during-boot-leaves-no-clock.md), and was never released.

**How it showed.** A device was removed through sysfs in a real-time guest. After `cotime-region.service` had run, it was back.

**Cause.** `mount-region` removed the pmem device and rescanned the bus at every start on such a kernel. It also took any vendor's device with the number 0x105b for virtio-pmem, and removed one that had no driver. QEMU has no such device, so that part was not reproduced.

**Fix.** It matches vendor and device. A rescan is now needed only if a restore came before the device's driver, which then cannot read where the memory is. [The mount needs none](restore-during-the-mount-hangs.md).
Linux cannot scan for one device alone, so these were weighed for that last case.

| option | outcome |
|---|---|
| Remove again whatever else the rescan found | Run, and undone: it [removed disks that had just been plugged in](rescan-removes-a-plugged-device.md), 9 of 12 |
| Write the addresses back by hand | Lockdown forbids it |
| Have runtime power management write them back | By reading: it saves the registers first, and they are already 0 |
| Rescan the device's own bus alone | That is the root bus |
| **Run the unit before udev's rules and ordinary units, when nothing has been removed yet** | Chosen |
| **Rescan only if every device that the kernel's log names is still there** | Chosen too, for a package that is installed later, or an initrd that removes a device |

**Open.** The second costs something. If such a guest was also restored before its driver was loaded, it has no clock until it is rebooted. The unit fails and says so. It does the same if the log no longer reaches back to the boot.

**Tests.** `test_removed_devices_stay_away_and_disks_are_flushed_before_a_dead_one_is_passed_over` in tests/packaging/test_other_devices.py, and `test_a_removed_device_stays_away_after_a_restore` in test_real_time_limits.py.
test_dead_device.py has `test_a_boot_that_is_restored_before_the_driver_gets_a_clock_and_keeps_a_device_removed` and `test_a_package_that_comes_later_asks_for_a_reboot_rather_than_bring_a_device_back`, whose last check is expected to fail.
