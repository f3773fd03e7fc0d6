# TSCs that move while a VM runs

## The problem

The hook vouches that a KVM guest's TSC changes only at a launch. The sources of Linux and QEMU show four more ways. What KVM does in each could not be run here.
So the aim was to see each *cause*, as early as it can be seen.

## A vCPU is hot-plugged

If the VM's frequency is pinned and differs from the host's, the new vCPU's TSC starts at 0. The guest's kernel may notice, but real-time guests often boot with `tsc=reliable`.

| option | why not |
|---|---|
| The hook does not vouch for a VM that has spare vCPUs | In time by construction. But every VM with `<vcpu current=…>` would lose SYNCED at its next launch, for something that may never happen |
| Raise a marker | The agent would prove its own vCPU's TSC again, and an application on the new one would be SYNCED and wrong |
| Compare the vCPUs' TSCs, and vouch again if they agree | The probe must run on a vCPU that a controller may own. Worth doing if users hot-plug |
| Remember the vCPUs at the agent's first start | A file to keep, and blind to what came before that start |
| **No bound while a vCPU is present that came after the boot** | Chosen |

sysfs numbers its folders in the order in which it makes them, and the boot's CPUs come before the clock sources. So one comparison of inode numbers answers the question, with no state.
A udev rule that sorts before those that bring a vCPU online tells the agent and waits for it. In the test, a read made just before the vCPU came online already had no bound.

We first expected the guest to be SYNCED again once the vCPU was removed. It has a bound again, but while there were two vCPUs the agent met five contradictions, widened its envelope, and stayed in HOLDOVER. So the emulator's TSC did misbehave. We did not find out how.

## The guest writes TSC or TSC_ADJUST

A program can do that only through /dev/cpu/N/msr, and not at all in lockdown. Any such write taints the kernel with "S", which lasts and needs no privilege to read. The kernel does not say which register
it was, so a harmless write costs the bound too. "S" has other causes, so it counts only if the msr driver is loaded. udev's `watch` gives the moment at which the writer closes the device.

## A host's CPU comes online

KVM may then add to every guest's offset. The mask of online CPUs would miss a CPU that went off and on between two looks, so the daemon follows the newest inode number among the CPUs' `cache` folders, which the kernel makes
after KVM's step. It scans them only when the kernel's count of device events has changed. A udev rule would work with the daemon down, but not in a container, and the daemon has to glance anyway.

## The host's TSC is declared unstable

The daemon looked four times a second, and a guest was told 262 ms late in the worst phase. The kernel has no event for this but a line in its log, which the daemon may not read. So it glances at the list of
clock sources more often, but only while it has a guest that is not a process.

We first took 10 ms, and guessed that it would cost 0.1% of a core. It cost 1.1%: on this cloud VM a wake-up from a sleep takes 68 µs of CPU, and the two reads 28 µs more. That is nearly half of what a whole
idle host may use, and no period closes the gap. At 50 ms the daemon's main thread takes 0.27%, against 0.07% before.

KVM's debugfs has each vCPU's exact offset, and would show all four rows. It needs root, and could not be tested without KVM.
