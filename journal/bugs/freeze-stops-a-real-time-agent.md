# Freezing a real-time guest's file systems stops its agent

**Found by** the manual's list of limits.

**How it showed.** With `fsfreeze` for 3 s, readers were in HOLDOVER for half of that time. `virsh snapshot-create --quiesce` does the same.

**Cause.** The region is a file on a small ext4 file system. A write to it faults once after each writeback, and a frozen file system holds that fault.

**Fix.** The file is shown through an overlay, and ext4 itself is mounted nowhere. A mapping still goes straight to the device's pages. QEMU's guest agent freezes only what is mounted from a block device, and an overlay cannot be frozen at all.
If the kernel has no overlay, or mounts it read-only, ext4 is shown as before.

**Test.** `test_a_real_time_guest_goes_on_through_a_freeze_and_reboots_after_a_suspend`, in tests/packaging/test_dead_device.py. It picks the mounts as QEMU's guest agent does. That agent itself has not been run.
