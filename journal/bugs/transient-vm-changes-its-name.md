# A transient VM with a space in its name is another guest at each start

**Found by** the tester of the operator's tools, by reading, and shown with an emulated Linux guest under libvirt.

**How it showed.** A definition with the name "press 1" and no `<uuid>` went through `cotime attach --xml -` and `virsh create`. The guest saved its calibration, was ended, and was created again from the same text. Its region was `press_1-6f14f79f` the first time, and `press_1-379fce71` the second. It then started from no record. With the name "press-1" it started from the one that it had saved.
Event logs, audits and metrics go by the region's name too, so each start begins a new set.

**Cause.** A region's name may have only ASCII letters, digits, dots, dashes and underscores, and 64 of them at most. `Launcher::guest_name` replaces the others, and then adds digits of the UUID, so that two names which look alike stay apart. libvirt draws a new UUID each time that it creates a VM from a file with none.

**Open.** Nothing has been tried. A digest of the VM's name could take the UUID's place. That would rename the regions of persistent VMs with such names once, and so part them from their records and logs.

**Test.** `Hook.ATransientVmIsTheSameGuestAtEachStart`, in tests/hypervisor/hook_test.cpp.
