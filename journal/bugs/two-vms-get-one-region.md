# Two VMs with like names and UUIDs got one region

**Found by** the tester of the VMs and the tester of the guards.

**How it showed.** "Presse Süd" and "Presse Söd", with UUIDs that differ only at their end: the second's start voided and deleted the first's region.

**Cause.** The adapted name, with 8 digits of the UUID, was never checked for being free.

**Fix.** Each choice is checked, and the last has the whole UUID. The choice and its record are made under one lock. A hash of the UUID was turned down: it would rename existing guests, whose calibration goes by name.

**Tests.** `Hook.VmsWhoseNamesAndUuidsLookAlikeKeepTheirOwnRegions`, in tests/hypervisor/hook_test.cpp.
