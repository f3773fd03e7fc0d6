# After the packages are removed, their hook refuses to restore VMs

**Found by** the tester of virtual machines.

**How it showed.** After `apt remove`, `virsh start` failed with "cotime: not found" for a saved VM that had been detached while it ran, and for one that only had `cotime-guest-` in its name.

**Cause.** The hook lies under /etc, so dpkg keeps it until a purge. It took any failure of the tool for a refusal, and matched that word anywhere in the definition.

**Fix.** With the tool gone, the hook refuses nothing. It only clears the device's name before a launch, so that the guest finds zeros and has no bound. It matches the device's own argument, or the metadata's namespace.

**Test.** `test_a_saved_vm_starts_after_the_packages_are_removed`, in tests/packaging/test_definitions.py.
