# `parted -l` hangs in a real-time guest that has been restored

**Found by** the tester of the roll-out.

**How it showed.** The program waited in `virtio_pmem_flush` for good, and SIGKILL did not end it.

**Cause.** On such a kernel cotime's device is an ordinary disk. QEMU answers no flush of it after a restore, and only cotime's own scripts knew that.

**Fix.** `mount-region` declares the disk's cache "write through", so the block layer ends each flush itself. Deleting the node from /dev was the other option, but a tool can make one again.
The shutdown hook sends a flush to learn whether the device died in a suspend, so it now turns the cache back on first. `prerm` does so on the way back to a release whose hook does not.
The first version acted only at the mount, and the tester of the fix found an upgraded guest still hanging. `postinst` now runs the script again.

**Where else.** A stock kernel had that disk too if the VM [started with a blank](restore-after-a-blank-start-has-no-clock.md), and now has /dev/dax. The driver's [own flush at the end](restored-real-time-guest-hangs-at-its-end.md) passes the block layer by.

**Test.** `test_a_real_time_guest_gets_a_clock_after_a_restore_and_switches_off_after_another`, in tests/packaging/test_dead_device.py.
