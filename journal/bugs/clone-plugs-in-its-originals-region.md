# A clone that is plugged in again after a restore gets its original's region

**Found by** the second tester of the VMs. It came with [the name that lasts](replugged-device-is-blank.md), and was never released.

**The promise.** A clone gets a region of its own, and no guest sees another's records.

**How it showed.** Two VMs with ivshmem had the same device names, as after `virt-clone`. The clone's devices were unplugged, as a save or a migration requires. It was saved and restored, the original was started, and the clone's devices were plugged in again.
In 2 runs of 2 its QEMU mapped the original's region. The clone read SYNCED while `cotime vms` said "not vouched for". It started from the original's calibration, and its own save replaced the host's copy of that.
In the original, a third of the calls of `cotime now` could not open the clock. `cotime status` showed it as `garbled`.

With the original shut off, the clone's device is blank, as is that of any VM after those steps. The manual says that the guest recovers by itself.

**Cause.** The hook does nothing for a launch without the devices, so that launch has no record. `keeps_alias` counts records, finds no clone, and keeps the name. These runs had no AppArmor.
With it, in one run on an emulated host, the clone's `attach-device` was denied, since libvirt's profile lists only the devices that the VM has. For that reason a VM was also denied its own device, once a disk had been plugged in or out while that device was away.

**Fix.** The name that lasts is undone: the hook deletes every device's name once QEMU has started, as 0.4.0 does. So [the blank device](replugged-device-is-blank.md) is open again.
Not tried: to record a launch that has `<cotime:vm>` but no device, and to keep a name only if it holds the VM's own UUID and no other launch claims it.

**Test.** `test_a_clone_that_was_launched_unplugged_cannot_plug_in_its_originals_region`, in tests/packaging/test_libvirt.py.
