# `detach` leaves PCI controllers behind

**Found by** the tester of the VMs, by reading.

**How it showed.** A q35 VM was attached with ivshmem through libvirt, and detached. It kept a bridge and root ports that it had not had. The pmem carrier and `--xml` add none.

**Cause.** libvirt adds them as it takes the definition, after `attach` has noted its own additions.

**Fix.** `attach` reads the definition back, and notes the new controllers in the metadata. `detach` removes them from the last one down, and stops at one that is the user's or is in use.
Putting the devices on the root bus would need no controller, but there they cannot be unplugged.

**Open.** The controllers of a VM that 0.4.0 attached stay. That release noted none, and libvirt writes them just as it writes the spare ports that a user keeps for hot-plugging. A VM that had just those as spares, and one that had none, have the same definition afterwards. So no fix is possible that changes only what is cotime's.

**Tests.** `test_libvirt_keeps_a_drawn_definition_and_its_edit_through_attach_and_detach` and `test_a_controller_that_came_for_cotime_stays_once_the_user_has_a_device_on_it`, in tests/packaging/test_definitions.py. The open case is marked `detach-leaves-controllers` there.
