# An attached VM ignores a change of its memory

**Found by** the tester of virtual machines.

**How it showed.** `<memory>` was raised from 128 to 512 MiB, and the VM got 128 with no error. `virsh setmaxmem` and a lower `setvcpus --maximum` failed.

**Cause.** The pmem device needs addresses above the VM's memory. libvirt gives those only with `<maxMemory>` and a NUMA cell, and then goes by the cell.

**Fix.** The room is asked of QEMU directly, with a second `-m` that it merges with libvirt's. It is 16 GiB more than the VM's memory, which costs only addresses. A VM that outgrows it must be attached again: QEMU refuses to start it, and `cotime vms` says so beforehand.

**Test.** `test_an_attached_vm_is_resized_like_any_other`, in tests/packaging/test_definitions.py.
