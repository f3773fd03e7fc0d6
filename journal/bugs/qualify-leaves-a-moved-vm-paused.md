# A VM that is migrated or saved during the pause of `qualify` stays paused

Found by the tester of the operator's tools, on the programs with the pausing process.

## How it showed

`cotime qualify --vm` promises to resume the VM. A `virsh migrate --live` that began within the pause of 2 s left the VM "paused (user)" on the other host, for good. After a `virsh save` in the pause, the VM was restored paused. The tool exited 1 with "too few exchanges before or after the pause", and did not say that the VM was still paused. The VM ran after `qualify` alone, after a migration alone, and after a migration that had begun before the pause.

## Cause

libvirt carries the paused state into the saved image and to the other host. `VmPauser::resume` (src/cli/qualify_command.cpp) takes a VM that is shut off or gone for one that needs nothing, and returns without a word.

## Open

The suggested fix, which is untried: fail unless the same launch is seen running afterwards, and say that the VM must be resumed wherever it now is. A managed save can be put right on the spot, with `virDomainManagedSaveDefineXML` and its flag for running.

The test is marked `qualify-leaves-a-moved-vm-paused` in tests/packaging/test_operator_tool_bugs.py.
