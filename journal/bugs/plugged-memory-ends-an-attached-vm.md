# After a DIMM is plugged in, a restart of libvirtd ends an attached VM

**Found by** the tester of virtual machines.

**How it showed.** `virsh attach-device` of a DIMM succeeded. The next restart of libvirtd left the VM shut off, and a save of it could not be restored: "virtio-pmem memory device info is not handled yet".

**Cause.** Once a VM has a memory device, libvirt 9.0 asks QEMU for all of them at each start and reconnection, and fails on cotime's. `attach` looked only for devices that were there already.

**Fix.** QEMU is made to refuse the plugging. `slots=0` leaves no place for a DIMM, and `-global virtio-mem.memaddr=1` gives a virtio-mem device an address that QEMU does not take. `attach` says so if the VM has `<maxMemory>`, and names the carrier ivshmem.
Refusing such a VM at `attach` was the other option. It does nothing for one that gets `<maxMemory>` later.

**Open** for a VM that 0.4.0 attached, until it is attached again and started cold. `cotime vms` names it as at risk.
libvirt lets no hook change a definition at a start, calls none for a plug, and a running QEMU cannot lose its slots. The package could attach such VMs again by itself, but that edits definitions unasked, and misses running VMs and XML files. None of this was built.
`test_a_vm_that_0_4_0_attached_outlives_libvirtd_after_memory_was_plugged_in` is expected to fail.

**Test.** `test_plugging_memory_in_is_refused_and_the_vm_lives` and `test_a_vm_that_0_4_0_attached_starts_and_is_named_if_memory_can_be_plugged_in`, in tests/packaging/test_definitions.py.
