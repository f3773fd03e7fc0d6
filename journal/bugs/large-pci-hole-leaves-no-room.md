# A VM with a large `<pcihole64>` cannot start after `attach`

**Found by** the tester of the VMs, by reading.

**How it showed.** An emulated VM has 1,012 GiB of addresses. With a hole of 1,000 GiB it started before `attach`, and not after: "Address space limit".

**Cause.** QEMU puts the hole above the room for the pmem device. `attach` asked for 16 GiB of room, and took the hole to be the usual 32 GiB.

**Fix.** It counts the VM's own hole. The processor's limit is mostly unknown, but is a power of two, and no less than what the VM uses already. `attach` asks for 1 GiB if 16 might pass it, and refuses if 1 might. `cotime vms` names a VM whose hole has grown since.
Our first try took the limit for 1,024 GiB, and failed: on AMD, QEMU moves a VM that reaches 1,012 GiB above 1 TiB.

This computation has since given way to [a trial by QEMU](../pmem-room.md).

**Tests.** `test_a_definition_either_starts_or_is_refused_with_the_cause` and `test_a_vm_is_at_risk_if_its_hole_for_pci_has_grown_over_the_room`, in tests/packaging/test_definitions.py.
