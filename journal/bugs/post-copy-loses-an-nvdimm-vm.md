# A post-copy migration loses a VM that has the `nvdimm` carrier

**Found by** the tester who read the sources of outside software, after [the design](../nvdimm-carrier.md) had foreseen it.

**How it shows.** The receiving QEMU ends with `is not a cotime guest region`, and the sending one stays in `postcopy-paused`. The `pmem` carrier arrives safely.

**Cause.** Post-copy empties the target's pages that have yet to come, and with them the region. The watcher then refuses the load, when the VM can no longer go back.

**What is left to try.** Nothing was tried. The watcher cannot write the region afresh, since QEMU will fill those pages later. A refusal must come before the switch to post-copy, and no hook is told of that.

**Test.** `test_a_vm_outlives_a_post_copy_migration` in tests/packaging/test_launch.py, expected to fail for `nvdimm`.
