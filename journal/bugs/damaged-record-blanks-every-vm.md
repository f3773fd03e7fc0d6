# One damaged launch record cost every VM its region

**Found by** the tester of the guards.

**How it showed.** By reading the code.

**Cause.** Each launch parsed all the records, and any error counted as a region that cannot be made.

**Fix.** A damaged record counts as missing. Its VM still keeps its region, since its QEMU has that open.

**Tests.** `Hook.ADamagedRecordCostsNoOtherVmItsRegion`, in tests/hypervisor/hook_test.cpp.
