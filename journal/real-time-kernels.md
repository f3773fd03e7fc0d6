# The region on a PREEMPT_RT kernel

**Superseded in part** by [a mount that needs no flush](bugs/restore-during-the-mount-hangs.md). The region is still a file on ext4, but the device is no longer bound raw.

## The problem

The guests that run motion control use Debian's `-rt` kernel, and there the agent never found its region. The region is a virtio-pmem device, which the
host describes as a device-DAX namespace. The driver for that needs transparent huge pages, and PREEMPT_RT excludes them. What the kernel does have is DAX for file
systems: a file on a pmem block device can be mapped straight onto the device's pages.

So a file system was needed. The question was who writes it.

## Options

| option | why not |
|---|---|
| The host writes ext4 in place of the description | A 0.3.0 agent finds no /dev/dax after its VM's next start. The hook makes the file afresh at each launch, so this would hit VMs that nobody had touched |
| The same, chosen by a flag in the VM's metadata | Two layouts on the host for good. VMs that are already attached would have to be attached again, and a kernel changed inside the guest would still need a step on the host |
| Two devices, one of each kind | The description is in the file, so one file cannot be both. Two files are two regions |
| The guest asks its kernel for a "pfn" namespace, as `ndctl -m fsdax` does | The kernel puts the data at 2 MiB, which is just where the region begins. A file system's first block cannot be a file's |
| The guest binds the device with `force_raw` | That gives a block device with no DAX |
| **The guest writes the file system, in the 2 MiB before the region** | Chosen |

The host's file, the hook and the VM's definition did not change by a byte. So a 0.3.0 agent works in any VM, an `-rt` guest works on a 0.3.0 host, and the host has nothing
new to distrust: it never reads below 2 MiB.

## How

`mount-region` takes the namespace away from its driverless DAX device, and binds it raw. It saves the description, and writes 64 KiB over it: a partition table, and a file system
whose one file has the region's pages as its blocks. It binds the namespace again, now with DAX, and mounts the partition. Then it puts the description back, so that the next boot
finds the device as the host made it, whichever kernel that is. The partition is there because ext4 wants its second block, which is where the description lies.

`mke2fs` and `debugfs` make those 64 KiB when the package is built. Writing the structures in C++ would have been a hundred lines for a constant.

A restore brings a fresh device, with zeros where the file system was. Three choices make that harmless. There is no journal and there are no checksums, so nothing that is read
again is checked. The inode names its twelve blocks itself. And the file is bind-mounted, which keeps it in the kernel's memory. The test stops the agent after a migration, drops
the kernel's caches and starts it again. The mount is under /dev because `ProtectSystem=strict` leaves /dev writable, and so the agent's sandbox needed no change.

It worked at the first boot, in lockdown. Under emulation the guest was SYNCED 0.21 to 0.46 s after a restore (0.41 to 0.71 s beside the actuator) and 0.31 to 0.41 s after a migration, with bounds of 100 to 350 ns.

## What we had not expected: the guest could not reboot

The first run ended with `reboot -f`, after a migration, and hung in the kernel. QEMU saves nothing of a virtio-pmem device. We relied on that for its memory, and had not thought about
its registers: after a restore the PCI device is in its reset state, and its queue is dead. /dev/dax never uses the queue. The block driver sends one flush when it shuts down or is
unbound, and waits for the answer with no timeout.

| way out | result, by reading unless it says otherwise |
|---|---|
| Unbind the driver first | It flushes there too, holding a lock that the shutdown needs |
| Let the flush fail | It fails at once if the device's status has NEEDS_RESET, or the device has left the bus. An unmapped register reads as 0 in QEMU, and the device stays on the bus |
| Set the queue up again by a suspend | The driver of Linux 6.1 has no resume |
| Have the hook move the device to another slot at each load, so that the old one is empty | A snapshot revert gives the hook no XML to change, and the guest would still have to remove the device before it shuts down |
| Describe the same memory in an ACPI NFIT table, whose driver needs no queue | The real cure. But the table needs the device's address, and must be a file on every host. A VM attached so would not start on a 0.3.0 host, and every other guest would see the memory twice |
| Reboot, and switch off early in the next boot | If anything goes wrong, a controller that was told to stop comes up running |
| **At the end of systemd's shutdown, reset the machine without shutting devices down** | Chosen, and run. It applies only if the device's command register shows that it was reset |

That cures a reboot. Linux has no such way to power off, so a moved `-rt` guest unmounts its disks, says so on its console, and waits for `virsh destroy`. The right place for the fix is
QEMU, which should save the device's virtio state as it does for others.

## A frozen file system stops the agent

A write to a mapped file faults once after each writeback, and a frozen file system holds that fault. With `fsfreeze` for 3 s, readers on an own oscillator were SYNCED for half of that time and then in an honest HOLDOVER.
They were SYNCED 2 s after the thaw. A read-only mount cannot be frozen, but the agent must write. Hiding the mount from QEMU's guest agent would hide it from applications too.

Run once by hand, and SYNCED through a restore each: the `-rt` kernel of Linux 6.12, a new `-rt` guest on a 0.3.0 host, and a 0.3.0 agent in a VM that the new tool attached.

Later, the raw binding [gave way to one that needs no flush](bugs/restore-during-the-mount-hangs.md). The power-off, the freeze and a suspend got cures of their own: see [restored-real-time-guest-hangs-at-its-end](bugs/restored-real-time-guest-hangs-at-its-end.md),
[freeze-stops-a-real-time-agent](bugs/freeze-stops-a-real-time-agent.md) and [real-time-guest-hangs-after-a-suspend](bugs/real-time-guest-hangs-after-a-suspend.md).
