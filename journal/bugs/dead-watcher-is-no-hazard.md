# No command said that an `nvdimm` VM had lost its watcher

**Found by** the tester of the packages and launches.

**How it showed.** After the watcher was killed, `virsh managedsave` failed with no reason, and `cotime vms` showed no hazard.

**Cause.** The hook dropped the watcher's process id.

**Fix.** The launch's record has it, and `cotime vms` gives a watcher that has ended as the VM's hazard. The doctor shows no hazard of any kind, and is unchanged.

**Cost.** None. A VM that was launched by 0.8.0 has no such note until its next launch.

**Test.** `test_a_vm_that_could_not_be_marked_after_a_load_neither_starts_nor_is_saved` in tests/packaging/test_nvdimm.py.
