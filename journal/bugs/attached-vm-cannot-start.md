# Six kinds of definition cannot start after `attach` has exited 0

**Found by** the tester of virtual machines.

**How it showed.** Each started under libvirt 9.0 before `attach`, and not after it.

**Cause.** There were four.

| definition | cause | now |
|---|---|---|
| NUMA cells that are not whole MiB | libvirt rounds each cell up, which used the 32 MiB that were added | The room is 1 GiB at least |
| `<seclabel type='none' model='dac'/>` | The hook is not told QEMU's user, so it let nobody open the region | Refused |
| `pc-i440fx-2.0` or older, and `microvm` | The first has no room for memory devices, and the second no PCI bus | Refused |
| A `<qemu:arg>` device in slot 0x19, or many devices with no address yet | The search for a free slot saw neither | Both are counted, and a bus that may be full is refused |

**Fix.** As the table says. A refusal names the cause and changes nothing. `cotime vms` makes the checks of machine type, label and memory again, since a definition can be edited afterwards.

**Test.** `test_a_definition_either_starts_or_is_refused_with_the_cause`, in tests/packaging/test_definitions.py.
