# virtio-pmem as the carrier

## The problem

ivshmem has three faults that would each stop a roll-out. A guest maps it uncached, which KVM on AMD obeys. A kernel in lockdown refuses to
map it at all. And QEMU will not save or migrate a VM that has it as `peer`, while as `master` a restore rolls the live file back.
virtio-pmem, mapped through /dev/dax, has none of them. QEMU simply does not save that memory. That is behaviour and no promise, so a test keeps watch on it.

## No step in the guest

Linux makes /dev/pmem0 of such a device, whose page cache gives a stale copy. It makes /dev/dax0.0 only if the second page describes a
namespace, which `ndctl` would write from inside. The host writes those 4,096 bytes instead, and udev loads the four modules by itself. It worked at the first boot,
with `lockdown=confidentiality`. The description takes the start of the file, so the region lies 2 MiB in. Only the host knows that: the guest's
device begins at the region, and readers need no second offset.

Nothing orders a service after those modules, so the agent waits up to 5 s for them. At first it waited whenever the VM had a pmem device that was not
ours, which delayed an ivshmem guest by the whole 5 s. It now waits only while it has found no region.

## libvirt 9.0 cannot start its own element

The plan was `<memory model='virtio-pmem'>`, with an access control list so that the daemon could still open a file that libvirt had given to QEMU's user.
libvirt 9.0 defines that VM, starts QEMU, asks it for its memory devices, and gives up: "virtio-pmem memory device info is not handled yet". It asks only
if the definition has a memory device. So the device goes on `<qemu:commandline>`, where libvirt does not see it.

| | gained | lost |
|---|---|---|
| command line, chosen | runs on Debian 12; the file keeps its owner | the VM is "tainted"; cotime picks the PCI slot; no SELinux label; no DIMMs beside it |
| the element on later versions, the command line on 9.0 | a label and no taint where it works | a second form that no test here can start, and two forms across a migration |

## Does the exchange prove out?

Under emulation, on default settings, with a reader that posts every reading to a judge on the host (`ctest -R 'packaging_(carriers|moves)' -V`),
the lane on pmem gave bounds of 250 to 310 ns and the lane and ring on ivshmem 265 to 330 ns, each SYNCED for all of 0.7 to 0.9 million readings in a
second. In four runs of `cotime qualify` inside the guest, the median round trip was 191 and 210 ns on pmem's lane, 210 and 220 ns on ivshmem's, and 231 and
250 ns on the ring. Emulation ignores memory types, so this shows that nothing is lost without the ring, and says nothing of the gain from caching.

The judge's own channel had been a third ivshmem device, which blocks a save. It is now a second pmem device with another UUID, so each test also shows
that a foreign namespace is left alone.

## A VM that is moved while it boots

A VM may be saved or moved while it boots. QEMU does not save the pmem device's registers, so the guest's `cotime-region.service` sets the device up again before the agent starts.
That takes a rescan of the PCI bus, which also brings back any device that you had removed through sysfs. No other boot has a rescan.
