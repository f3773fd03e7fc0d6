# Launching a QEMU that libvirt does not manage

## The problem

`provision` made a region, and left marking and vouching to the operator. On Proxmox or plain QEMU a guest so had no bound until someone set `pauses_are_marked`, and then each move was theirs to mark.
`cotime launch` runs the hook's own code before QEMU starts. But the hook knows two things that a command does not: when QEMU has started and ended, and how it is configured.

## When the launch ends

A region that outlives its QEMU is a trap. A second QEMU that restores the VM with the same arguments finds a launch that vouches, and the marker that the guest has already seen.

| option | why not, or why |
|---|---|
| Commands for "started" and "ended", as the hook has | A forgotten one leaves the trap. And Proxmox runs no `post-stop` on a migration's source, nor after a start that fails |
| Let `launch` start QEMU itself | Proxmox builds and runs the command line |
| **A socket among QEMU's arguments, which takes one connection** | Chosen. QEMU does not start if nobody listens, and the listener sees it end. [The NVDIMM](nvdimm-carrier.md) needs that listener anyway |

The first version had three holes in "one QEMU". In the first two, a restored guest could find a marker that it had already seen.

| hole | what closes it |
|---|---|
| QEMU goes on once it has connected, even if nobody accepts it, and Linux queues one connection more than the backlog. With the watcher stopped, a second QEMU started on the first one's region | The backlog is 0, and the watcher shuts the socket down before it accepts |
| QEMU connects before it opens the region. A second launch in between took the first for unused, and both QEMUs got the new region | A launch waits until each earlier watcher of the name has ended, or its QEMU holds its region |
| Launches of one name at once each made a region, so the socket could be one's and the alias another's | They take the hook's lock on the alias |

## What it vouches for

`launch` cannot see QEMU's command line, so its arguments must make the promise true by themselves. They are `-global` settings of the CPU, which add to a `-cpu` that Proxmox has chosen.
`invtsc` with `enforce` makes QEMU refuse to emulate the VM. `-accel kvm` would not do, since an earlier `-accel tcg` wins.
The frequency comes from KVM. A measured one would differ between two launches, and QEMU migrates only between equal settings. No test can run that call, so the tests give `--tsc-hz`.

## Proxmox

These facts are from qemu-server 9.2.26.

| fact | so |
|---|---|
| `pre-start` runs before every start of QEMU, also for a resume, a rollback and an incoming migration, and its failure stops the start | It is the only phase that the hookscript needs |
| The VM's settings have been read by then | The hookscript cannot add arguments. They are stored once in `args`, and it checks them at each start |
| On a migration's target, the settings are still in the source node's folder | It looks in every node's |
| `args` come last on the command line, and `-m` has no `maxmem` without memory hot-plug | `args` add one |
| Its own `ivshmem` setting forbids migration, and it has a `dbus-vmstate` object of its own, for connection tracking | The carrier is virtio-pmem |
| Devices have fixed PCI slots, and can be plugged in later | Ours is pinned to slot 9, which only SPICE uses |

The guide first pinned that slot with `-global virtio-pmem-pci.addr=9`. The test that runs the guide's commands showed that QEMU 7.2 aborts on it. So the device is printed last, and the slot is appended.
