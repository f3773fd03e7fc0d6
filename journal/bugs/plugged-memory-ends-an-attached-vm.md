# After a DIMM is plugged in, a restart of libvirtd ends an attached VM

**Found by** the tester of virtual machines.

**How it showed.** `virsh attach-device` of a DIMM succeeded. The next restart of libvirtd left the VM shut off, and a save of it could not be restored: "virtio-pmem memory device info is not handled yet".

**Cause.** Once a VM has a memory device, libvirt 9.0 asks QEMU for all of them at each start and reconnection, and fails on cotime's. `attach` looked only for devices that were there already.

**Fix.** QEMU is made to refuse the plugging. `slots=0` leaves no place for a DIMM, and `-global virtio-mem.memaddr=1` gives a virtio-mem device an address that QEMU does not take. `attach` says so if the VM has `<maxMemory>`, and names the carrier ivshmem.
Refusing such a VM at `attach` was the other option. It does nothing for one that gets `<maxMemory>` later.

**Open** for a VM that 0.4.0 attached, until it is attached again and started cold. `cotime vms` names it as at risk.
libvirt lets no hook change a definition at a start, and calls none for a plug.

| option | outcome |
|---|---|
| After the start, lower QEMU's `max-size` with `qom-set /machine memory` | Tried on QEMU 7.2. The DIMM was refused, and the VM outlived libvirtd and a restore. But the start of its 64-bit PCI window fell from 10 to 9 GiB while it ran, and rose again at the restore. Moving addresses under every such guest is worse than a plug that few ever make |
| The hook refuses a cold start, and names the cure | Not built. A VM that has always run would stay down at its host's next boot, unattended, for the sake of a command that nobody has given. The manual promises that no start is refused |
| The package attaches such VMs again | Not built. That edits definitions unasked, and misses running VMs and XML files |

`test_a_vm_that_0_4_0_attached_outlives_libvirtd_after_memory_was_plugged_in` is expected to fail.

**Test.** `test_plugging_memory_in_is_refused_and_the_vm_lives` and `test_a_vm_that_0_4_0_attached_starts_and_is_named_if_memory_can_be_plugged_in`, in tests/packaging/test_definitions.py.
