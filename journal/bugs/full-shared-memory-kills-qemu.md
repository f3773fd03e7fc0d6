# Full shared memory crashed the QEMU of a restored real-time guest

**Found by** the tester of the VMs.

**How it showed.** /dev/shm filled up after a restore, and a `sync` in the guest ended the VM.

**Cause.** The 32 MiB file was sparse. The guest's file system wrote to a hole, which raised SIGBUS in QEMU.

**Fix.** A VM's whole device is allocated when it is made, and a failure counts as a region that cannot be made. That costs 32 MiB of the host's memory for each pmem guest, or 768 MiB for 24. A smaller device would change the size by which every release knows it. The shared ring is allocated as far as there is room.

**Tests.** `Hook.EveryPageOfAPmemDeviceIsReserved`, in tests/vm/hook_test.cpp.
