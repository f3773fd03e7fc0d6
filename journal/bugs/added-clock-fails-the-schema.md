# The `<clock>` that `attach` adds fails libvirt's schema

**Found by** the tester of virtual machines.

**How it showed.** A KVM guest with no `<clock>` was valid before `attach --xml`. `virsh define --validate` refused it afterwards, and after `detach` too.

**Cause.** The element was made with no offset, and only the timer in it was noted as added.

**Fix.** It gets `offset='utc'`, which is libvirt's default. The metadata lists each element that `attach` had to make, and `detach` removes it if it is still empty and unchanged.

**Test.** `test_a_clock_that_is_added_has_the_offset_that_libvirts_schema_needs`, in tests/packaging/test_attach_edits.py.
