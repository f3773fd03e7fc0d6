# `attach` gives an NVDIMM to a VM whose own arguments turn ACPI off

**Found by** the testers of the packages and of the operator's tools.

**How it showed.** A definition had `<acpi/>`, and also `-no-acpi` or `-machine acpi=off` among its own arguments to QEMU. It started. `cotime attach --carrier nvdimm` exited 0, and QEMU then refused the device, so the VM no longer started.

**Cause.** `require_fit` looks for ACPI only among the definition's `<features>`.

**Fix.** It looks through the VM's own arguments too, so `attach` refuses, and `cotime vms` names a later edit as a hazard.

**Cost.** None.

**Test.** `test_a_vm_whose_own_arguments_turn_acpi_off_is_refused_an_nvdimm`, in tests/packaging/test_definitions.py.
