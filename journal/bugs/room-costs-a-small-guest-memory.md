# The room for the pmem device costs a small guest 64 MiB, and the manual said that it costs nothing

**Found by** a reader of other projects' bugs, from KubeVirt's.

**How it showed.** A guest of 512 MiB had 405 MiB after `attach`, and 470 before. One of 128 MiB no longer booted. `attach` said nothing.

**Cause.** The room lies above 4 GiB, so Linux reserves a bounce buffer.

**Fix.** The manual has the cost, and `attach` names each VM that may pay it, with the kernel argument that gives the memory back. The cost itself stays, since no argument to QEMU removes it: [pmem-room.md](../pmem-room.md) has what was tried.

**Test.** `test_a_small_vm_is_told_of_the_memory_that_it_loses`, in tests/packaging/test_attach.py.
