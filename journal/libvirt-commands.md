# The speed of the commands for libvirt

They had never been timed. `scripts/bench commands/libvirt-1 commands/libvirt-256` now does, with libvirt's test driver, and a process that holds a region and a hundred other files in place of each QEMU.

Two were slow, for one reason. To learn whether a VM's region was still its own, they read every open file of every process. `cotime vms` did that once for each running VM, and the hook did it at each VM's end.

| with 256 running VMs, median of 7 | one scan for each VM | one scan in all | no scan |
|---|---|---|---|
| `cotime vms` | 72 s (0.3.0, one run) | 688 ms | 190 ms |
| the hook, for one VM's start and end | | 531 ms | 80 ms |

The launch's record now holds the region's inode number, which no other file can get while QEMU has this one open. That answers the question with one `stat`, and needs no root.
A record that 0.3.0 wrote has no number, and then any file of that name counts as the VM's.

What is left is mostly libvirt's: loading its library takes about 25 ms, and the test driver parses all 256 definitions at each connection, which takes 120 ms.
`attach` now asks for the host's capabilities only if the VM lacks a TSC frequency, so `attach --xml` often loads no libvirt at all, and takes 12 ms.
