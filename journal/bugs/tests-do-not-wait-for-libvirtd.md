# Three tests did not wait for the libvirtd that they had restarted

**Found by** a loop of the tests on busy cores. `test_a_vm_keeps_its_region_while_its_device_is_unplugged` failed in one run of two, because libvirt's socket did not exist yet.

**Cause.** `restart_libvirtd` waited until `virsh list` printed something. A virsh that cannot connect prints an empty line, so the first try ended the wait.

**Fix.** It waits for the list itself. That test then passed 20 times in a row on the same cores. No assertion or limit changed.
