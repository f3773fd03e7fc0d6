# An attached VM does not start on a host that confines no VM by default

**Found by** the tester of the operator's tools, by reading, and shown with libvirt 9.0.

**How it showed.** qemu.conf had `security_default_confined = 0`. A VM that started was attached. `cotime attach` exited 0, and `cotime vms` named no hazard. At the next start, QEMU ended with "Permission denied" on its region, or with `nvdimm` on its watcher's socket. That held for all three carriers. With libvirt's defaults, and with `dynamic_ownership = 0`, each of them started.

**Cause.** The hook learns QEMU's user from the `<seclabel model='dac'>` that libvirt adds at a start. With that setting libvirt gives it no such label, but still runs QEMU as the user that qemu.conf names. `HookSteps::start` then lets nobody in. `attach` refuses a VM whose own definition turns that label off, but cannot see qemu.conf.

**Fix.** With no label, the hook takes the owner of `/var/lib/libvirt/qemu`, which libvirt gives to that user as it starts. Reading `<baselabel>` from the capabilities lost: the hook may not call libvirt, and what `attach` had noted could be out of date on the next host.

**Cost.** None.

**Test.** `test_a_vm_starts_on_a_host_that_confines_none_by_default`, in tests/packaging/test_definitions.py.
