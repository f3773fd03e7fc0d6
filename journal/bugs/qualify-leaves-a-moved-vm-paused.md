# A VM that is migrated or saved during the pause of `qualify` stays paused

Found by the tester of the operator's tools, on the programs with the pausing process.

## How it showed

`cotime qualify --vm` promises to resume the VM. A `virsh migrate --live` that began within the pause of 2 s left the VM "paused (user)" on the other host, for good. After a `virsh save` in the pause, the VM was restored paused. The tool exited 1 with "too few exchanges before or after the pause", and did not say that the VM was still paused. The VM ran after `qualify` alone, after a migration alone, and after a migration that had begun before the pause.

## Cause

libvirt carries the paused state into the saved image and to the other host. `VmPauser::resume` (src/tools/cli/qualify_command.cpp) takes a VM that is shut off or gone for one that needs nothing, and returns without a word.

## Fix

If the VM no longer runs here when it is to be resumed, the tool fails, and says that the VM may still be paused and must be resumed. It cannot do that itself: libvirt does not tell it the other host or the saved image's name. Mending a managed save alone would be a second mechanism for one case of three.

The test is `test_a_vm_that_is_saved_in_the_pause_runs_again_or_the_tool_says_so`, in tests/packaging/test_operator.py.
