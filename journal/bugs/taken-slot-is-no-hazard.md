# `cotime vms` names no risk when another device is given the slot of cotime's

Found by the tester of the operator's tools, on the programs with the key `hazard`.

## How it showed

The manual says that `cotime vms` names a VM as at risk if an edit since `attach` would keep it from starting. An attached VM of the type `pc` was given more devices, until libvirt put one in slot 0x19. So was a `q35` VM, with that address written out, and again as an argument to QEMU. None could start ("slot 25 function 0 not available"), and none was named. The `pc` VM started if it had not been attached.

## Cause

The pmem device is an argument to QEMU, so libvirt takes its slot for free. `hazard_of` (src/hypervisor/attached_vms.cpp) checks the machine type and the memory, but not the slot.

## Fix

`cotime vms` looks at the root bus as `attach` does, and names the VM if another device has that slot. Attaching again picks a free one.

The test is `test_a_vm_is_at_risk_if_another_device_has_the_slot_of_cotimes`, in tests/packaging/test_definitions.py.
