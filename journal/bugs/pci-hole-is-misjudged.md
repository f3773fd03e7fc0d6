# `attach` refuses a `<pcihole64>` of 0, and takes one of nearly 3 TiB that leaves no room

**Found by** the second tester of the VMs, in [the fix for large holes](large-pci-hole-leaves-no-room.md).

**The promise.** A VM that started before `attach` starts after it, or is refused for a cause that the manual lists.

**How it showed.** 52 definitions were tried with real libvirt and QEMU.

| hole | outcome | cause |
|---|---|---|
| 0, which is how libvirt switches the hole off | `attach` exits 2: "not a whole number above 0". 0.4.0 attaches it | `has_addresses` reads it with `kibibytes`, which refuses 0 |
| 3,066 or 3,069 GiB, with 42 address bits | `attach` exits 0, and QEMU then says "Address space limit" | QEMU has already moved such a VM above 1 TiB, as it does for AMD. `has_addresses` adds that tebibyte only if the room causes the move |

**Fix.** A hole may be 0. The room must fit both where Intel leaves the VM and where AMD moves it, each within the limit that the VM's start without cotime proves.
Adding the tebibyte to the end alone would have refused holes that fit, such as 1,500 GiB.

This computation has since given way to [a trial by QEMU](../pmem-room.md).

**Tests.** `test_a_vm_whose_hole_for_pci_is_switched_off_can_be_attached` and `test_a_vm_that_qemu_has_moved_above_a_tebibyte_starts_or_is_refused`, in tests/packaging/test_definitions.py.
