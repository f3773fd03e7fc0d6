# Full shared memory crashed the QEMU of a restored real-time guest

**Found by** the tester of the VMs.

**How it showed.** /dev/shm filled up after a restore, and a `sync` in the guest ended the VM.

**Cause.** The 32 MiB file was sparse. The guest's file system wrote to a hole, which raised SIGBUS in QEMU.

**Fix.** A whole pmem device is allocated when it is made, and a failure counts as a region that cannot be made. That costs 32 MiB of the host's memory for each pmem guest, or 768 MiB for 24. A smaller device would change the size by which every release knows it. We tried the same for ivshmem devices, and took it back: a host with 1 MiB of room could no longer make a ring, and nothing in a guest touches their unreserved pages unless root maps them on purpose.

**Tests.** `Hook.EveryPageOfAPmemDeviceIsReserved`, in tests/hypervisor/hook_test.cpp.
