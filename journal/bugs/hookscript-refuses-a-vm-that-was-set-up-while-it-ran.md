# A Proxmox VM that was set up while it ran could not be migrated

**Found by** the tester who read the sources of outside software.

**How it showed.** With a stand-in for qemu-server, the hookscript refused the migration's target, and a resume from disk.

**Cause.** Proxmox applies `hookscript` at once, but keeps `args` for the next cold start. The hookscript refused any VM whose `args` lacked the launch's.

**Fix.** A VM whose present `args` do not mention cotime has no device, and needs no launch. The guide now says in which order to take cotime out.

**Cost.** The hookscript is a copy on each node, so it must be installed again.

**Test.** `test_a_proxmox_vm_that_is_set_up_while_it_runs_moves_as_before` in tests/packaging/test_without_libvirt.py.
