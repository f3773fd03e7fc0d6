# `attach` does not say that a saved VM will resume with no clock

**Found by** the tester of the VMs, by reading.

**How it showed.** A VM with a managed save was attached, and nothing was said of a restart. Its next start resumed it without the device. After a `detach` it resumed with the device, and `cotime vms` had not listed it meanwhile. No saved state was lost.

**Cause.** libvirt calls such a VM shut off, and the tool read only the definition for a cold start.

**Fix.** It also reads the definition in the save. `attach` and `detach` say that a shutdown and a start are needed, and so does `cotime vms`.

**Test.** `test_a_saved_vm_is_said_to_resume_as_it_was`, in tests/packaging/test_definitions.py.
