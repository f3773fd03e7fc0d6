# Room for the pmem device

## The problem

QEMU places a virtio-pmem device in the addresses between a VM's memory and its `maxmem`, so `attach` must ask for some. That has two costs, and 0.5.0's manual said that it had none.
The guest [loses 64 MiB](bugs/room-costs-a-small-guest-memory.md). And the VM's last address rises, so that QEMU [may refuse to start it](bugs/addresses-and-slots-are-mispredicted.md).

## The guest's memory

From machine type 5.1 on, QEMU gives a VM with a `maxmem` a NUMA node, and so an SRAT table. That table names the room as memory that may come later. The room always lies above 4 GiB.
Linux 6.1 raises `max_possible_pfn` to its end (drivers/acpi/numa/srat.c), and reserves a bounce buffer if that is above 4 GiB (arch/x86/kernel/pci-dma.c).

`MemTotal` in MiB, with Debian's cloud kernel 6.1 under QEMU 7.2. There is one boot for each figure; 470 and 405 came out alike in a second boot.

| VM | no room | with room |
|---|---|---|
| 512 MiB, with room of 32 MiB, 1 GiB or 16 GiB | 470 | 405 each |
| 2,048 MiB | 1,979 | 1,915 |
| 128 MiB, with room of 32 MiB or 16 GiB | 92 | does not boot |
| 3,584 MiB on `pc`, which has memory above 4 GiB anyway | 3,423 | 3,423 |
| 512 MiB, `numa=noacpi` | | 470 |
| 128 MiB, `numa=noacpi` | | 92 |
| 512 MiB, `swiotlb=noforce` | | 470 |
| 512 MiB, machine type `pc-q35-5.0` | 470 | 470 |

Our first guess was that less room would cure it. It gains nothing.

| way out | why not |
|---|---|
| Turn the automatic node off | It is a field of the machine's class, and no property reaches it. Read, not run |
| Give the guest an SRAT of our own | QEMU lists a user's tables after its own, and Linux reads the first. Not run |
| Choose an older machine type | It works, but changes all of the user's virtual hardware |
| Have the guest package add a kernel argument | It works, but the package would edit the boot loader's settings, and cannot know that the VM will never have NUMA cells or more memory |
| Give small VMs ivshmem, or refuse them | They would lose saves, migration and Secure Boot. Whether a guest can spare 64 MiB depends on what it runs, which the host cannot see |
| **Name each such VM, with the cost and the two cures** | Chosen. The cost itself stays |

Of the two kernel arguments the manual gives `numa=noacpi`. With `swiotlb=noforce`, a guest that later grows past 4 GiB would have no buffer for its 32-bit devices.

## The VM's addresses

0.5.0 computed the last address from the XML, and compared it with a guess at the processor's limit. That had been mended [twice](bugs/pci-hole-is-misjudged.md), and was still wrong.

| option | for | against |
|---|---|---|
| Mend the computation again | No libvirt is needed | The limit is the host's, and the layout changes with QEMU's version |
| Always ask for 1 GiB, the least that QEMU uses | No computation | A VM that ends within 1 GiB of its limit still fails. And a VM that grows from 4 to 8 GiB, which is far more common, would no longer start |
| Take that GiB out of the PCI hole, so that the last address stays | Right on every host | It overrides a later edit of `<pcihole64>`, and 0.5.0's `detach` would leave the argument behind |
| Start the VM itself, paused | Judges everything | It takes the VM's disks and devices, which may be in use |
| **Start a trial VM with the same addresses** | Chosen. QEMU judges | It needs the host, and the user's hooks see it |

Every x86-64 has at least 64 GiB of addresses. So a VM with QEMU's own layout and a `maxmem` of at most 27 GiB needs no trial, and most files can still be attached anywhere.
Only the options `-cpu`, `-global`, `-set` and `-machine` go into the trial, and the last three only if they name a setting of addresses. Others may open the VM's files.

`cotime vms` only lists, so it starts no trial. `attach` notes a checksum of the settings that were judged, and `vms` names a VM whose settings have changed since. It says nothing of such an edit to a VM that an earlier release attached.

## The slot

QEMU cannot be left to choose the device's slot. It makes devices that are given as text before those that libvirt gives as JSON, so ours would take a slot of theirs. That is from QEMU's source, and was not run.
But a wrong guess that a slot is taken costs nothing. So every number after `addr`, in any argument or override, now counts as taken, and `-readconfig` is refused.

## The room that a VM gets

| the VM | its room |
|---|---|
| has at most 26 GiB of memory, and no `<pcihole64>`, `<maxphysaddr>` or argument to QEMU that changes its addresses | 16 GiB, or as much as brings `maxmem` to 27 GiB. That fits on every host |
| any other | 16 GiB if QEMU takes that, and else 1 GiB |

The trial VM has the VM's machine type, processor, size of memory and settings of addresses, and none of its disks or other devices. The answer holds for hosts with the same kind of processor and QEMU.

`slots=0` and `-global virtio-mem.memaddr=1` make QEMU refuse to plug in more memory. libvirt 9.0 would end such a VM when libvirtd is next restarted.
