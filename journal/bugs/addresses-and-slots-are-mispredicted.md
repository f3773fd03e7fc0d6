# `attach` mispredicts a VM's addresses and slots, and the VM no longer starts

**Found by** a reviewer, by reading.

**How it showed.** Each of these VMs started before `attach`, which exited 0, and not after it.

| the VM has | QEMU then lacks |
|---|---|
| a large PCI hole, given by `-global` | addresses |
| a processor with few address bits, as an older host passes through | addresses |
| a device in slot 0x19, placed by a number in JSON, `-set`, `-net`, `<qemu:override>` or `-readconfig` | the slot |

**Cause.** `attach` computed QEMU's layout from the XML. It took every processor to have 39 address bits, and checked them only for a VM with a `<pcihole64>`. It knew two spellings of a slot.

**Fix.** The computation is gone. A VM that is far from any limit gets no more room than fits on every host. For any other, QEMU judges a trial VM. See [pmem-room.md](../pmem-room.md).

**Tests.** `test_a_vm_near_the_end_of_its_addresses_or_slots_starts_or_is_refused`, in tests/packaging/test_definitions.py, and `test_a_vm_that_only_qemu_can_judge_is_refused_where_there_is_no_libvirt`, in tests/packaging/test_attach.py.
