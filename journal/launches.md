# A region for each launch

## The problem

0.2.0 named the region in the VM's definition and kept it until someone removed it. Under real libvirt that went wrong in six ways.
A clone ran on its original's region, and the host showed one SYNCED guest while the original was in HOLDOVER. A rename lost the link,
a mistyped name made a new region, and an undefined VM left a row that failed the doctor for ever. `--remove` worked under a running VM.
And nothing marked a restore.

All but the last are one fault: a second record of which VMs exist, beside libvirt's, with nothing to keep the two in step.

## Options

| option | why not, or why |
|---|---|
| A register of attached VMs, by UUID | libvirt has no hook for define, undefine or rename, so it goes stale in the same ways |
| Put the owner's UUID in the region, and refuse or blank a clone | Safe, but a clone would need a person, and a cold start must not be refused |
| Have the hook rewrite the clone's device | libvirt takes XML back from a hook only at a restore or migration |
| **Keep nothing: make the region at `prepare`, delete it at `release`** | Chosen. The only lasting record is the VM's own definition |

The name in the definition is then just the way for one QEMU to find one file. The hook links it to the new region and deletes it once
QEMU has started. Clones that start at once would race for that name, so it is locked from `prepare` to `started`. Four clones started
together each get their own region in the test. Deleting the name has a second use: the AppArmor rule has to allow every such name, and
now there is none to open while VMs merely run.

A fresh region also makes the marker simple. There is no old state to meet, and the marker is random, so a second restore of one saved
file differs from the first. The hook waits for the daemon to serve the region before it marks, so that the marker carries the host's time.

The price is that a VM that is off has no row in the regions. `cotime vms` asks libvirt for those.

## Refusing a restore, but never a cold start

`prepare` is not told which it is. A restore and a migration have an earlier hook of their own, but a snapshot revert has none, so no
rule that sorts launches could be safe. Instead a `prepare` that fails leaves the VM a blank device, and zeros are never a valid
notice, so even a reverted guest has no bound. The blank is on disk, because the likeliest failure is a full /dev/shm, where QEMU would die
of its first touch. The `restore` and `migrate` hooks rehearse on a scratch file and refuse if that fails. They cannot do the real work, since
libvirt calls them before it checks that the VM is not running already.

## What the hook vouches for

Under KVM the TSC changes only with a new QEMU or inside the guest, so a marked launch is enough. Under emulation `stop` freezes it and no hook
runs, so an emulated VM gets its mark and its consent, and no vouching. The pass of `cotime qualify` is kept for the host and not for each VM:
it is about the hypervisor and the processor, and a pass for each would mean pausing every production VM once.
