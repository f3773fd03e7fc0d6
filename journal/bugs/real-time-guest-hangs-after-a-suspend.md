# A real-time guest that has been suspended hangs at its reboot

**Found by** the tester of virtual machines.

**How it showed.** 60 s after `systemctl reboot` it still stood. With no suspend it took 2 s.

**Cause.** The wake-up resets the pmem device, and Linux 6.1 does not set its queue up again, so the flush at shutdown is never answered. The shutdown's last step looked only for the mark of a restore, a cleared PCI register, and a wake-up puts that register back.

**Fix.** The step no longer guesses. It flushes cotime's disk itself, and takes the way round if no answer comes in 3 s. At first it did so for [the user's disks too](shutdown-hook-cuts-off-a-slow-disk.md). That also covers a stock kernel whose device was blank, and so became a disk. A note from the sleep hook was the other option, which would miss a suspend that bypasses systemd.

**Test.** `test_a_real_time_guest_goes_on_through_a_freeze_and_reboots_after_a_suspend`, in tests/packaging/test_dead_device.py.
