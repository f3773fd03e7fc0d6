# The NUMA cell of 0.4.0 stays if the VM was resized

**Found by** the third tester of the operator's tools, on the programs after 0.4.0.

**The promise.** docs/guide/virtual-machines.md says that libvirt ignores a change of `<memory>` in a VM that 0.4.0 attached, and to attach it again to be rid of the cell.

**How it showed.** In such a file, `<memory>` was raised from 2 to 4 GiB. `attach --xml` exited 0, and left the cell at 2 GiB, so the change is still ignored. After `<vcpu>` was lowered from 4 to 2, the cell still had `cpus='0-3'`.
The new metadata does not list the cell, so no later `attach` or `detach` removes it. 0.4.0's own `attach` made the cell anew, with the right sizes.

**Cause.** `cell_is_as_added` compares the cell with the present `<memory>` and `<vcpu>`. It so takes an edit of those for an edit of the cell. That came with the fix of [attach-drops-later-edits](attach-drops-later-edits.md).

**Fix.** The cell's size counts as untouched if the `<maxMemory>` that 0.4.0 added is still 32 MiB above it. Its CPUs do if they are `0-N`, for any N.
An edit of both the cell and `<maxMemory>` by the same amount, but not of `<memory>`, cannot be told from an edit of `<memory>` alone. `<memory>` then wins, as it did at an `attach` of 0.4.0.

**Test.** `test_its_untouched_cell_goes_though_the_vm_was_resized`, in tests/packaging/test_attach_edits.py.
