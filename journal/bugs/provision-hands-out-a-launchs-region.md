# `cotime provision` handed out the region of a launch that no QEMU had used

**Found by** the tester of the packages and launches.

**How it showed.** An operator tried `cotime launch press`, and then took `cotime provision press` instead. The emulated VM was SYNCED on the launch's word, and five pauses gave 7,907 readings outside their bounds. Ten minutes later the launch's watcher deleted the region under it.

**Cause.** `provision` keeps a region that exists, and the launch had vouched for it [before any QEMU was seen](own-cpu-undoes-a-launch.md).

**Fix.** A launch that no QEMU has used has vouched for nothing. `provision` ends such a launch, and one whose watcher was killed, as a new launch does. It refuses the name of a launch that runs, whose region would end with that QEMU: the tester of this fix found that case. A watcher that has seen no QEMU leaves a region that is in use.

**Cost.** A user who may not end root's launch gets an error from `provision`.

**Test.** `test_provision_ends_a_launch_that_no_qemu_has_used` in tests/packaging/test_without_libvirt.py, and `test_a_launch_serves_one_qemu_and_ends_with_it`.
