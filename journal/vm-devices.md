# How an agent finds its regions in a VM, and how that was tested

**Superseded in part** by [virtio-pmem as the carrier](pmem-carrier.md), and [a region for each launch](launches.md). ivshmem still works, but is not what `attach` chooses.

## Telling the ring from the private region

The guest sees two ivshmem devices with the same PCI ids.

1. **By magic,** the first version. It has a hole: every neighbour can write the ring. One that scribbles keeps other
   agents from starting, and one that writes the private region's magic there makes two candidates.
2. **By PCI address.** Not built: libvirt picks the addresses, and an operator would have to repeat them in the guest.
3. **By size,** chosen. The ring's device is 2 MiB and a private one 1 MiB. No guest can change a device's size, and the
   extra megabyte is never touched. Magic is still used to ignore other programs' devices.

Size alone turned out to be a hole of its own. A VM with another program's 2 MiB device and no ring had 4,095 bytes of that device
overwritten. So a ring now needs the size and the magic. The first hole stays shut because the ring is optional: an agent that finds
it scribbled over starts on its lane, and takes the ring once the daemon has mended the header. A pmem device is known by the UUID
of its namespace, which sysfs shows, so another program's is never even opened.

## A device that is unplugged

Unplugging does not revoke a mapping, the absent device reads as zeros, and the next device gets its address. 0.2.0 took the zeros for
"no marker", claimed 1.6 µs while 5 s behind, and wrote 168 bytes into the newcomer. Listening for the kernel's event was not built, since
it comes to another thread at no particular time. Instead the proof is in the memory: the host status has a fixed pattern that neither
zeros nor ones match, and the timing thread loads the header before each round. The test stops the agent, swaps both devices for
foreign ones at the same addresses, and continues it: no byte changed, no reading had a bound, and a new plug gave SYNCED in 0.9 s.
That left an agent that is stopped inside one round for the whole of an unplug and a plug. We thought that no check in user space could close that, but [a timer does](bugs/agent-writes-into-another-device.md).

## A device that comes late

The agent looks for /dev/vmclock0 once, as it starts. That passed every test with a stand-in file. With the real device (QEMU 10.0, Linux 7.3), udev
loaded the driver 1.5 s after the unit had started. On ivshmem the agent never watched the device, so a raw `loadvm` would have gone unnoticed. On pmem it was still waiting
for /dev/dax, found vmclock, and was denied it, since systemd resolves `DeviceAllow` at the start. Waiting for the device would delay every guest whose kernel
has no driver. So the unit is ordered after `modprobe@ptp_vmclock.service`, which added 7 ms to a restart. Ten raw `loadvm`s, five with the daemon dead, gave no wrong reading,
and SYNCED within 0.3 s.

## Files and their names

libvirt takes only a name directly in /dev/shm, and the daemon wants one folder to watch. Hard links give both, and let
the folder stay 0700. `provision` first created a region as root and then changed its owner. Under real libvirt the daemon
logged "Permission denied" in between, and admitted the guest 13 ms later. Regions are now created as the folder's owner.

A file has one group, so 0.2.0 refused a second group for the ring, and its hook forced `libvirt-qemu` on every region. Access control
lists end both: each `--group` is one more entry, and the hook adds the very user that libvirt has chosen for that QEMU.

## A stable counter

A test of our own would have to put a thread on every CPU. Moving one thread takes tens of microseconds, which hides the
skew that matters, and racing two disturbs real-time cores and lengthens a restart that has 400 ms in all. So none was
built. The programs ask whether the kernel, which does race the CPUs, still offers `tsc` as a clock source.

## What emulation showed

The guess was that QEMU's software emulation would be far too slow for SYNCED. It is not: the emulated TSC is the host's
plus an offset, and the device is plain host memory. With spare cores the guest was SYNCED for every reading of a settled
second, about a million of them, with bounds of 100 to 350 ns. On 2 cores it was SYNCED in three phases of five, and in the others
had bounds of 0.2 to 1.6 ms.

The guest posts each reading through a third device, and a process on the host brackets it, at best within 280 ns. That judge
found two things.

- **Dishonest readings at `stop`:** 3 in 1.5 million, then 1 in another run. The second was printed: it was taken at the
  moment of the stop, not at the resume, and was 389 ns behind its bracket with a bound of 348. So the emulator
  stops the TSC a little before it halts the CPU. No marker can announce that. The test now lets no reading start while
  `stop` is in progress, and still judges the first one after `cont`.
- **Nothing at the resume,** whether marked, unmarked with a polling daemon, or marked with no daemon.

With 3 vCPUs the agent reported a contradiction every few seconds. chrony, running in that guest, was the first suspect.
Without chrony there were none in 24 s of idleness, and at least five in 15 s once two shell loops ran. QEMU's
`cpu_get_ticks` adds to the TSC's offset for good whenever one read of the host's TSC is below the last, which would
explain it; we did not measure the offset. The test uses one vCPU.

Another wrong guess: that UEFI leaves a driverless device switched off. Under OVMF the devices worked untouched. The udev rule
that switches them on stays, for devices plugged in after boot, as the unplugging test's are.

## How far each case has been run

"Judged" means that every reading was compared with the host's clock.

| | how far | not run |
|---|---|---|
| Both carriers, with a reader that has no privileges; pmem under kernel lockdown | judged | KVM, and so which mappings are cached; Secure Boot's own firmware |
| A marked `stop` and `cont`; the guest's suspend and reboot; restarts of the daemon and agent; unplugging and plugging ivshmem devices | judged | a host's suspend |
| Save, restore, snapshot revert, and live migration between hosts with different clocks | judged, on default settings, and marked by the hook alone. The hook was told that the VM ran under KVM, so that it vouched | hosts with different TSC frequencies |
| The `-rt` kernel in lockdown: restore, migration, reboot, and the actuator example through a restore | the same. Once by hand: a 0.3.0 host | |
| A restore before the guest's driver is loaded. On the `-rt` kernel: frozen file systems, power-off after a restore, and a reboot after a suspend | the guest gets a bound, or ends | |
| A shutdown beside a disk whose flush is slow | the guest ends only after the flush | |
| Adding and removing a vCPU; writing the TSC's register | judged | KVM, and so what it really does to the TSCs |
| A host's CPU that comes online; a host that withdraws its TSC | with a stand-in for the kernel's files, and the udev rule in an emulated host | KVM |
| `attach`, `detach`, transient VMs, clones, renames, a user for each QEMU, full shared memory | real libvirt, on VMs with no operating system | `invtsc` and the TSC's frequency, which are tested on the XML alone; a trial VM under KVM |
| AppArmor | in an emulated host: the VM starts confined, and is marked | SELinux |
| The systemd units | emulated boots, with refusals, crashes, hangs and pauses | on hardware |
| The packages' upgrade from 0.5.0 and the way back, host first and guest first | under libvirt, with an application that reads throughout | on hardware |
| vmclock, also from a systemd sandbox | with a file in place of the device | |

Some of this was also run once by hand with libvirt 11.3 and QEMU 10.0: attaching, launches, save, restore, revert and migration.
With QEMU 10.0 and Linux 7.3, so were both carriers, and the real vmclock device through a raw `loadvm`.

No reading is judged at the very moment of a `stop`, since the emulator freezes the TSC just before it halts the CPU.
The emulator also drops the fence before a read of the TSC, which hardware keeps. A reading can then date from a few hundred nanoseconds before its call, so the test's application waits that out.
