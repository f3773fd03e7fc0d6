# A VM's own `-cpu` takes away `invtsc` and the fixed frequency, and `attach` exits 0

**Found by** a reader of other projects' definitions. Those for macOS and for confidential guests often pass `-cpu`.

**How it showed.** QEMU's `tsc-frequency` was 0 with such an argument, and 2.5 GHz without it. The hook vouched for both.

**Cause.** A definition's own arguments come after libvirt's, and the last `-cpu` replaces the others whole. `attach` and the hook looked only at the XML's elements.
The same holds for a property that is set on the processor by `-global`, `-set` or `-device`, for an `-accel` or `-machine` that lets QEMU emulate, and for whatever a `-readconfig` file says.

**Fix.** One check, `require_tsc_as_defined`, serves all three commands. `attach` refuses such a VM, the hook does not vouch for its launch, and `cotime vms` names it, also after a later edit.
A `-cpu` that has `invtsc` and a frequency itself passes, so those guests have a way.

| also considered | why not |
|---|---|
| Add the two properties to the user's argument | `attach` would edit the user's own text, and an earlier release's `detach` would leave that |
| Allow only a list of harmless options | After the upgrade, the hook would stop vouching for working VMs with any option that the list lacks |

An `<emulator>` that is a script can still change anything, unseen.

**Tests.** `Attachment.RefusesArgumentsThatUndoWhatItAdds`, `Hook.VouchesForNoGuestWhoseOwnArgumentsUndoItsTsc` and `Hook.VouchesForAGuestWhoseOwnArgumentsKeepItsTsc`, in tests/hypervisor.
